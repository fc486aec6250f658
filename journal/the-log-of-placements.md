# The log of placements

**Decision.** A planner creates each placement as `placements/N`, if that is absent, before it stores it in `cluster/`. That is the rule `LogFirst`. It ends the known issue O12.

## The problem

A successor reads a slot from its sources, and only the placement names those. Compare-and-swap keeps two planners apart only while the object never goes back.
Once an old copy of `cluster/` is put back, a node that has slept goes on from it, and the history of placements forks: a slot has two successors, and neither knows of the other.
[The last check](the-last-check-of-bundles.md#the-loss) lost confirmed commits that way. Release 30b3ca48 could not, since each partition had one manifest with its own compare-and-swap.

Every earlier cure looked for a *trace* of the lost branch, such as a seal or a term. But a branch need leave none that the other would look at: its successor may be a member that the copy does not list, and whose first bundle has yet to land.
And any look is followed by a write, between which the planner can freeze. So two branches must *collide*, on an object that never goes back.

## The options

| option | why not |
| --- | --- |
| A planner looks for its own seal after a lapse. This was the product. | A node that has missed only a move has no seal. |
| [A new planner reads all heads](alternatives/terms-before-planning.patch). | It failed four fault tests, since a takeover then needs listings. A frozen planner gets past it. |
| Each successor checks the heads that it reads anyway. | By reading: the other branch's successor is not among them. To read all heads is N² listings. |
| A former primary's head says that it has released the slot. | By reading: the copy may be from between the release and the move, and both branches are then right about it. It also costs a move a bundle. |
| One more object outside `cluster/`, changed by compare-and-swap. | An old copy of both is the same hole. |
| A marker that is created *after* the swap, and that successors check beside their sources. It would cost a move no time. | By reading: a member can act on a placement that has no marker yet. The other branch's planner then takes that member's `acted_on` for an answer to its own release. It also needs a request on every node. |
| An empty marker before the swap. | A planner that dies between the two looks like an old copy, and costs a reset of the whole cluster. |
| **The whole placement before the swap.** | Chosen. Whoever finds the entry taken by a successor of the same placement stores that one. Anything else there shows an old copy. Only the planner changes. |

Entries cannot be deleted, as seals cannot: a sleeper would create one anew. A listing could make up for that, but a takeover must not need the planner's listings. So an entry is emptied once it has a successor.
A founder whose placement is not the last lists the folder, *before* it looks for members to seal.

## What it replaced

- `may_be_overtaken` and `last_admitted`, with their choice of a member whose seal might tell. The look for a node's own seal after a lapse stays, since it keeps a sealed member from serving.
- The three conditions by which `KnownLoss` guessed that a placement was the last. The log says so.

## What it costs

Two PUTs for each placement, and one empty object for ever. In a takeover the entry is written beside the seals, so it adds no round trip. Each phase of a move takes one more, of which one falls in the time for which segments wait.
A founder makes two more round trips. One that has no placement lists the log, which is a page for each 1,000 placements that there have been. These are counts, and were not timed. No fault test's limit was changed.

## What else was found

| what | how | cure |
| --- | --- | --- |
| A founder that freezes before its swap undoes commits, even if `cluster/` is only *deleted* meanwhile. | The model's shortest way to a broken promise without the rule, in seven steps. | The same rule. |
| A planner on an old copy deletes a later cluster's bundles, if that has counted its versions from 0. | By reading, and then by a test. | The sweep goes only by a placement that has no successor. |
| Two foundings in a row on an old copy refused sound slots. An old lease brought back the floor of a member whose bundles had been deleted by right. | The test of the frozen founder. | A founder takes no floor from the lease of a member that has left. |
| A sync over a copy of the bucket, just after its cluster was founded, left one node outside until an operator came. | The new timing moved a seed of `members_on_a_copy_name_none…` into that window, which is one poll long. | A watcher that has seen a later placement resets the old one. To store its own again would be gentler, but is wrong if the whole bucket has gone back. |
| With only the placement put back under a sleeper, a dead node's later lease stopped all planning for good. It did so before the log too. | A test on real nodes. | The planner resets a placement of its own cluster that is behind a lease. |

## The model

The scenario "an old placement is put back" lets a planner plan from any earlier placement, and freeze for any time before it writes. It has 583,319 states, with two commits and three moves, and takes about 10 s of one core.
Without the rule, and with foundings taken out by hand, it finds O12 in nine steps: one slot goes to two successors. Both tests of the model took 78 s on three busy cores, where they had taken 74.
It does not model the entry that another planner stores, which is a placement that its members hear of late, nor a founder's steps one by one.

## Mutants

`log-first`, `sweep-by-the-last`, `known-loss` and `seal-after-a-lapse` were run in one build, with a switch for each. The test that each patch names caught it. `seal-first` was rewritten, and only checked to apply.

## What is left

- An entry has one copy. If the one that followed the old copy is deleted too, the hole is open again. That takes two faults and a sleeper. To copy old objects over `placements/` is harmless.
- If the log has only its first entry and `cluster/` is deleted, the next founder stores that entry, and waits its members out. That costs a lease.
- Between the copy and a planner's next write, a node may describe a moved slot to an external reader as it was. Nothing is committed by that.
- **The log does nothing for O1,** [a head that no lease has reported](damaged-bundles.md#a-head-that-no-lease-has-reported). That needs a third record for each *bundle*, written after both copies: a third PUT where there are two, and a new kind of object.
- **Nor for a bundle that loses both copies.** Only the lost bundle says which slots it changed. A note of that in later bundles would spare quiet slots, but not after the loss of a head or a base, and a checkpoint changes all of a job's slots. It fails closed, and was left.
