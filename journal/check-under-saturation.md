# The check under saturation

[The last check of bundles](the-last-check-of-bundles.md) ran only light loads, and left out 47 mutants and five scripts. This one closes those gaps, tries to break [the log of placements](the-log-of-placements.md), and judges the changes from 10278331 to 4e838b0c.
Its tester wrote none of the product. [promises](promises.md) has the list of promises, and [an earlier check](check-of-format-4.md) the method.
Everything ran on three cores of a busy machine, with the bucket and the disk caches in memory. So no time here is a figure of speed.

**The result.** No run on the final code lost a commit or answered wrongly, and **no loss or wrong answer that this check found is open.** The known issues that lose data, such as O1, were not tried again.
It found two ways in which an old copy of `cluster/` stops all nodes until an operator acts. One is mended, and the other is the known issue O13. It also found two mutants that nothing caught as their patches said, and both are now caught.

The final runs used 2ba53ebf. Up to 4e838b0c, the product has since changed only in how `clone` and `split` wait for their offsets. That was read, and not run.

## Saturated nodes

All nodes shared one core, and most had 128 MiB. Beside the recorded job, a second one with 12 to 24 tasks read and wrote as fast as they answered, with hardly any cache of its own.
That *flood* checks each answer against rows that follow from its position, and reads every row at the end. With a falsified model it reported 4,546 violations, and with the true one none.
Meanwhile nodes were killed, frozen, drained and cut off, and tasks moved. There were three nodes, or six in the run with zones.

The two columns on the core are medians over the 69 to 116 s of faults. The core was not theirs alone: a build ran beside the first runs.

| build | disks | faults | the nodes' share of the core | their threads that waited for it | checks of commits | owners' reads | external reads | the flood's reads | longest recorded read |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10278331, release | yes | 11 | 0.62 | 4.2 | 5,814 | 233,244 | 4,711 | 8.7 million | 7 s |
| | no | 6 | 1.00 | 8.0 | 17,159 | 618,809 | 5,540 | 2.8 million | 5 s |
| | some | 22 | 0.94 | 7.5 | 7,135 | 336,250 | 7,844 | 2.3 million | 9 s |
| 10278331, debug | too small, and 12.8 million writes | 3 | 0.96 | 5.6 | 10,729 | 532,263 | 6,360 | 8.6 million | 1 s |
| | no, and trees of 2 to 32 MiB | 24 | 1.00 | 4.9 | 10,637 | 319,707 | 1,832 | 1.6 million | 28 s |
| 020f6112 with the log, debug | yes | 15 | 0.87 | 3.6 | 9,436 | 257,059 | 4,727 | 10.2 million | 7 s |
| | no | 13 | 0.89 | 5.8 | 7,613 | 297,279 | 3,648 | 1.4 million | 13 s |
| | some, in three zones | 7 | 0.75 | 19.8 | 6,001 | 228,795 | 3,110 | 1.9 million | 18 s |
| **2ba53ebf, debug** | no, and `--standby none` | 13 | 0.88 | 4.3 | 11,958 | 365,582 | 3,786 | 1.7 million | 19 s |
| | yes | 15 | 0.88 | 3.8 | 10,308 | 366,560 | 4,299 | 7.5 million | 5 s |
| | some, and two buckets | 19 | 0.99 | 7.1 | 3,366 | 173,502 | 3,138 | 5.3 million | 9 s |

**None had a violation.** No node's resident size passed 119 MiB. Between 4 and 44% of the flood's batches took over 100 ms.
The run with three faults spent 75 s in one drain, which then handed its tasks over cold. In the run with zones, one commit waited 29 s and one snapshot 55 s.

Five runs without a flood had no violation either:

| run | build | checks of commits | owners' reads | external reads |
| --- | --- | --- | --- | --- |
| drops, rebuilds and restores while primaries fail | 020f6112 with the log | 3,814 | 155,271 | 20,690 |
| 60 tasks that take turns to ask for routes | 020f6112 with the log | 4,422 | 144,928 | 6,196 |
| lost placements, leases and seals, and damaged bundles | 798d2973 | 2,701 | 81,482 | 8,864 |
| snapshots and restores, with the Java client | 2ba53ebf | 1,359 | 48,388 | 3,536 |
| two rolling restarts, in which no request may fail | 2ba53ebf | 1,488 | 101,447 | 20,856 |

## Old copies of `cluster/`

In each fault, nodes sleep while another drains. The rest then stop, and a copy from before is put back. The other choices were drawn at random:

| choice | variants |
| --- | --- |
| who sleeps | one node, two, or the planner |
| how | frozen, cut off, or cut off from storage only |
| the drained node | stays away, or returns as a member that the copy does not list |
| the others | are killed, or frozen and woken later |
| what is put back | exactly the copy; the copy over later objects; only the placement; half of the objects; the copy, and later the copy again |
| who wakes first | the sleepers, within their lease or after it; the others; or all together |

| build | runs | copies | result |
| --- | --- | --- | --- |
| 10278331, as a control | 1 | 2 | A task never committed again, as in the run that had shown O12. The record was not checked. |
| the first draft of the log | 4 | 16 | No loss or wrong answer. One of these runs repeated **the first stall.** |
| | 1 | | That stall was found here, on two buckets. The run was ended before its record was checked. |
| 798d2973 | 5 | 25 | No loss or wrong answer. **The second stall,** once. |
| 2ba53ebf | 1 | 5 | No violation. |

**The first stall** needs only the placement to go back, under a node that has missed a move and keeps its lease. A dead node's lease then names a later version, which stopped all planning, so the log was never tried. And the live lease stopped the reset.
No slot was served for minutes, and `status` named no cause. 10278331 stalls in the same way. e5fa458a mends it, and seven such copies after that stopped nothing.

**The second stall is O13.** The copy was put back again between a reset and the next founding. The founder holds the reset in memory, so its swap fails for ever. Only a node whose placement is its own cluster's resets one that has gone back, and a reset is nobody's.
Meanwhile the founder sealed the waiting nodes once a minute. `status` asks for `reset-placement`, which ended it with nothing lost.
It was found just before the code was frozen. If `is_own` is dropped from that condition in `planner.rs`, the nodes of its test recover, and the other 18 tests of that program pass. Nothing else was run, so that has not landed.

Three runs on the draft also reported a node that had exited. That was the recorder's mistake: it had sent that node SIGTERM before it froze it.

Reading found two limits, which the log's own account now names: an entry has no twin, and a log with one entry costs a founder a lease. Two guesses were wrong:

- That an old lease's list of empty slots could drop a source. A slot is listed only once it is being released, and so stays empty.
- That the log makes the outage of any one bucket stop takeovers. A node already needs all of its buckets to keep its lease.

## A standby that has missed a drop

A standby now rules out a drop for an external reader by a commit that may never count. So real nodes had a standby cut off while its partition was dropped, or dropped and filled anew. The primary was then killed or frozen, and a reader asked for offset 1.
In all four cases it never got the old rows. It was answered rightly after the takeover, in 9 to 10 s. Without the drop it got its rows in 0.1 s.
Three tries to make the standby miss a move as well could not tell, since it was given the slot.

## Mutants

The 47 that had not been run were run on 10278331, with a switch for each in one unoptimized build. `waiting-verifies-fill-memory` changes a future's size, and had a build of its own.
Each test or seed was also run without its mutant. The one exception is the test of `planner-chases-swings`, which ran out of time there, and passes in CI. All 106 patches apply to c5815088.

| mutants | result |
| --- | --- |
| 5, 6, 9, 19, 22, and 24 and 25 of families | All were caught as their patches say, within 15 seeds. |
| 39 of the 40 regressions | Each was caught by its test. |
| `abandoned-swap-leaves-files` | **It survived.** Since bundles, the test's primary is refused before it stages a commit, and so never abandons one. The new test `a_flush_that_is_abandoned_at_any_step_is_noted_too` catches it. It shows that the partition is noted for a scan, and not the scan itself. |
| `12-snapshot-has-later-rows`, again | **It was never caught as a wrong snapshot.** It also confirmed each snapshot early, and 40 of 40 seeds stopped at an early confirmation. It now breaks only its own rule, and its first seed shows the wrong snapshot. |

## The five scripts

They ran on 10278331. The first release was not built, so 30b3ca48 stood in for it.

| script | result |
| --- | --- |
| operate-4 | It passes, with the migration in place of `raise-format`. |
| operate-5 | It passes: none of five secrets is printed. We first read that none of its cases falls back to a cloud's metadata service, and set those addresses to loopback too. |
| operate-13 and -14 | They pass. |
| operate-11 | **Not run.** Its fix is an upgrade step, which it looks for in the changelog. That step is now in `docs/reference/earlier-releases.md`, to which the changelog links. |

## Changes that were read

We read the changes to the scheduler, hedges, opens and cold caches that the last check had left out, and the later ones to placement, claims, reads, images, storage and the split. Those to samples and to the probes of several buckets were only skimmed.
That found one flaw, which 9e3dfc5b mends: a node that woke from a long pause could tell a sound peer of a delay without bound.
**One suspicion was not tried.** 4e838b0c shows that a broker's list of all of a group's offsets does not wait for a pending one that is its partition's first. `cut/standstill` relies on that list too.
A task with a store commits each offset before it takes a record, so it is safe. A task without one, in its very first transaction, might be seen with its records and without its offset. Its marker would have to lag through every look of a pause or a switch, of which there are several.

`docs/guarantees.md` has changed in one row, which no longer names O12.

| changed test | verdict | why |
| --- | --- | --- |
| eb2bde70: the cluster tests wake a paused machine in an order that follows from the seed | accepted | Limits and seeds are the same. A dead machine's tasks are now dropped at their next waking, and are never polled. |
| df8fb66d: `without_a_disk_they_come_no_faster…` stopped rounding its time down | **eased, and undone** | That allowed up to 40 flushes more than about 1,240, and was not reported. 0bf098ed has put the old limit back. |
| ca8f3722: O12's test is replaced by `old_copies.rs` | accepted, stricter | It runs the same fault with 12 seeds and three ways to put back, and checks every partition. |
| ca8f3722: the simulation deletes `placements/` when it goes back to an earlier format | accepted | Those formats had no such folder. |
| 890737ae: the unit test of how rarely loads are measured | accepted | It has the same bounds, now for each slot. |
| 890737ae: `each_of_a_few_replicas_has_every_turn…` is replaced | accepted, at a price | Its function is gone. Its successor does not show that each of many quiet replicas is sampled once in a round. That guards metrics, and no answer. |
| The tests of floods, of Streams' session, of the split, of an open's rules and of the operator's sequences | accepted | They only move code or gain cases. |

## Not checked

- Speed and fairness under pressure. A run shows that nodes were short of CPU, but not which reads went through the backlog.
- A saturated disk or link. Only CPU, memory, room on disks and the budget of GETs were short. No run had more than six nodes.
- Kafka, Kafka Streams, Flink, the split, tokens and upgrades had no recorded run. The changes to the split and to Streams were only read. The Java client's core had one run, without a flood.
- The other 105 scripts and 58 mutants were not run here, and no script or mutant was run on the final code. [The log's account](the-log-of-placements.md#mutants) has its own mutants.
- An old copy together with a lost entry of the log, or with an old copy of `placements/`.
- The flood, the new faults and the switches are not in this repository.
