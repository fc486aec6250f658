# Nodes that half work

**Decision.** Members probe their neighbours, and each judges itself by what they say. One that can serve nothing gives up its lease. One that is slow says so in its lease, and the
planner swaps its roles. A client turns from a slow primary by itself, and goes round one that only it cannot reach. [slow-nodes.md](../docs/slow-nodes.md) has the rules.

**The problem.** A node was judged by its renewals alone. One that renewed and did little else kept its tasks, and they stalled beside warm standbys.

## Before and after

Three real nodes with default settings, storage at 20 to 200 ms, and tails of 1 or 2 MiB, which hold about 8 s. Every read was checked against a model, and none was wrong. Three runs each, at a load of 25 to 90.
"Before" is a release build of 0.1.0, and "after" a debug build. Each fault lasted 40 s or more.

| fault | before: longest time without a commit | after: the tasks have a new primary in | after: longest time without a commit |
| --- | --- | --- | --- |
| one node's storage answers 2.5 s late | until the fault ended | 6.4, 6.8, 6.6 s | under 2 s |
| listings take 2.2 s, and a node dies | until the fault ended | 6.1, 4.6, 5.8 s | under 2 s |
| a node joins that nobody reaches | a third of a new job's tasks never open | it never gets any | under 2 s |
| pooled connections to storage go silent | 25, 27, 25 s | nothing moves: storage replaces the pool | under 2 s |
| a cache on FUSE hangs | until the fault ended | 4.6, 5.2, 5.2 s | under 2 s |
| one worker cannot reach one node | until the fault ended | nothing moves: it goes through the standby | under 2 s |
| a node is stopped for 2.5 s of every 2.6 | 24, 20, 15 s | 9.2, 8.7, 5.4 s | 3.0 s; under 2 s in the others |

The last has little margin against the target of 10 s. The node learns its verdict in its second waking, has a renewal under way then, and gives up its lease in the third. At a load of 128 it took 9.6 s.

For reads, one node of three turned slow under 10,000 reads a second. These are medians of each second's p99, in ms, from 5 s after the fault on. Three runs each, of debug builds, at a load of 50 to 130.

| | healthy | each disk read takes 20 ms more | stopped 30 ms of 40 | stopped 80 ms of 100 |
| --- | --- | --- | --- | --- |
| before | 10 to 17 | 48 to 58 | 24 to 58 | 25 to 35 |
| after | 12 | 9, 11, 10 | 15, 15, 15 | 18, 18, 11 |

Single seconds reach 30 to 50 ms in every column, the healthy one too, so this machine cannot show that each second meets the target of twice the healthy figure. At a load of 220, with the machine's disk saturated,
the median of a slow disk's first 15 s was 56 to 84 ms against a healthy 38 to 50. The swap takes 15 s or more, and in some runs had not come after 25 s.

Five healthy nodes under a job ran for six minutes at a load of 47 to 211, on 32 cores. None reported a trouble, and no task moved.

## Who decides

| option | why not |
| --- | --- |
| The planner judges from leases, and writes the verdict into the placement. | A node whose reads fail never learns of it, and a lease that is still renewed cannot be revoked safely. So a second judge would be needed in the node. It also changes the placement's format. |
| A node judges itself by its own storage. | [It was tried](bugs/node-that-loses-one-bucket-keeps-its-tasks.md#what-is-left), and made an outage of writes from one of reads. |
| Clients report slow nodes. | One worker with a bad link could move everybody's tasks. |
| **A node judges itself by what its peers tell it.** | Chosen. Its only means are those of a drain: ending its own lease, and a field that asks for moves. So the cluster's model needed no new state, and a planner of 0.1.0 still takes over from a node that gives up. |

The first and third were reasoned about, not built. A node that is too ill to judge itself cannot renew either.

**A probe reads the disk on the serving thread.** One measure then covers the network, the CPU, a slow disk and a thread that a disk has blocked. It also goes on while a node has no tasks, which times of real
reads would not, and that is how a node comes back. It costs each node up to eight probes a second each way.

**Why two outcomes.** A swap copies nothing, but needs the node to read the placement, hand over and renew. For a node that runs 100 ms in 2.6 s that is four or five wakings. Giving up a lease takes one PUT, but all the node's
replicas are then loaded elsewhere. So only a node that is no use as a standby either does that.

## What each rule is for

| rule | without it |
| --- | --- |
| A node's mean delay with storage is held against its peers' *peaks*. | With two nodes and GETs failing at random on both, one was lucky for 5 s, and the other gave up its lease. |
| Every witness must find it unreachable. | By reasoning: a partition into two pairs would have all four give up. |
| A witness that reaches no other node counts only against a node without load. | Two new nodes with a wrong address beside one good one excused each other, and were given tasks after 8 s. |
| A node that hears nobody believes only a lease that has just been renewed, of a node that is not failing. | The last healthy node took the word of an unreachable one, and handed it every task. |
| A probe that is denied counts as answered, if that member has answered before. | A mistake in replacing the nodes' token made a node give up its lease. |
| A disk is judged by its median. | At a load of 115 the peers' means hid a disk that took 20 ms, for 41 s. With the median it was named within 25 s. |
| Watchers read the leases one by one while a listing is overdue. | A listing of over 2 s counts as an outage. Raising that limit would still have taken five listings, or 11 s. |
| A slow node waits for cold standbys only 10 s, or as long as the slot takes to download. | In one chaos run a slow node still had a task 39 s after its verdict. We suspect a standby with a full disk, which never counted as warm, but the logs do not prove it. |
| A node whose uploads fail tries one each second. | By reasoning: it uploads nothing once it has no tasks, and would look well. |

Two older faults showed when the tests' random draws changed:

- With 55% of heartbeats hanging, a death went unnoticed for over 30 s in 9 of 60 seeds. The test's four seeds were not among them. The planner no longer excuses a member that does not answer probes either.
- After two nodes joined, noise of 10% in the slots' loads could forbid the last move, which then came three minutes later: in 1 of 60 seeds. The first moves after a change of members may now take 70% of the gap, and not 60%.

## An excuse without an end

A node was not held to be slow while slots moved to it or its GETs were queued. In `chaos --seed 7641 --rate 20000 --seconds 240 --faults node_is_starved,task_move` a starved node twice kept a task for over a minute.
We suspected the moves alone, but in 268 of 403 excused verdicts its GETs were queued as well. Both now only double the 12 s, and that run has no violation. Its first six faults took 15 to 26 s.

With a lease of 1 s, storage that took 0.5 s let no lease run, and was still far below the limit of 1.4 s. That limit now follows a short lease too.

## The last to retry after an outage

When an outage ends, one node's upload succeeds first. Another's is still backing off, for up to 4 s, or still hangs. That node's uploads had failed for long and a peer's had worked since, so it gave up its tasks.

| option | result |
| --- | --- |
| Hold a peer's failures against its word for 5 s more, as with delays | Not built. An upload of 32 MiB hangs for 19 s, and a peer that tried none has no failures. |
| Confirm with a trial upload | Not built. A node that may write under `cluster/` and not under `files/` would never be judged. |
| **A peer's success counts only between the starts of two attempts that both failed** | By reasoning, a node whose uploads alone fail is named one attempt later. |

Three real nodes under nine writing tasks met 12 outages of 12 to 25 s, half with refusals and half with hangs. Both builds ran at once. **Tasks moved after 8 of them before, and after none now.**
The case that found it has only one writing task, and met 30 outages on the old build without a move: it needs a peer's rare flush at the right moment.

## A verdict that came one waking late

`a_node_that_runs_for_100_ms_of_every_2_6_s_loses_its_tasks_within_five_rounds` failed in CI on code on which it had passed twice: `seed 10, round 5: [4, 0, 6]`. That had two causes.

**The node could learn of its trouble a round late.** At its second waking, its peers each have two probes waiting for it. If it asked them before it had answered those, their means lacked the two, and could be just under the limit.
It asks only once in a waking. A verdict at the third waking then raced the next renewal, so it gave up at the fourth. If that PUT missed the waking too, the planner had to wait the lease out.

| the time until the other nodes have all tasks | under 10 s | 10 to 12 s | over 12 s | seed 10: 13 s or more |
| --- | --- | --- | --- | --- |
| as it was, 500 seeds | 438 | 60 | 2 | 34 of 300 runs |
| A wrong guess: probes that had waited replace newer replies. With a time in each message, 700 seeds | 605 | 92 | 3 | 14 of 100 |
| **A peer's mean counts its probes that are under way,** 700 seeds | 687 | 13 | 0 | 0 of 100 |

The longest is now 11.5 s. One pause gives no higher mean than before, since those probes counted a moment later anyway. `it_knows_at_its_second_waking_whichever_probes_it_answers_first` fails without the change.

**A seed did not fix the run.** The tests' world paused a machine with tokio's `watch`, which wakes its receivers in an order that it draws for each thread. The order now comes from the seed.
Two runs of the crate's tests, without those of a thousand nodes, left all 630 worlds with the same next random number. The table was measured before that, with the order still drawn anew.

## A hung disk with no file left

We repeated the seven faults, and the node whose cache hung kept its tasks in both runs. They committed, but read from object storage, and `status` named no trouble. A hung disk takes no new file, so compactions
removed its last one, and probes had nothing to read. A write that hangs now counts in place of that read. In three runs the node was then named, and lost its tasks.

## The seven faults again

Release builds, three real nodes, nine tasks with tails of 1 MiB, and faults of 45 s, at a load of 127 to 213. No read was wrong, and all rows were right afterwards.

| fault | longest time without a commit, s (10) | slowest read, s | the node's tasks | `status` names it |
| --- | --- | --- | --- | --- |
| one node's storage answers 2.5 s late | 1.0, 1.3, 2.0 | 0.13 | moved | yes |
| listings take 2.2 s, and a node dies | 4.4, 4.0, 4.7 | 0.08 | moved | no warning: it has been replaced |
| a node joins that nobody reaches | 0.2, 0.2, 0.2 | 0.10 | it gets none, and is not ready | yes |
| pooled connections go silent | 0.6, 0.5, 0.4 | **1.6 to 3.4**; 0.15 after the first 5 s | stay | it is over by then |
| a cache on FUSE hangs | 0.6, 0.6, 0.6 | **0.52**, after the first 5 s too | moved | yes |
| one worker cannot reach one node | 0.3, 0.3, 0.2 | 0.12 | stay | yes |
| a node is stopped for 2.5 s of every 2.6 | 3.2, 3.7, 3.7 | 0.11 | moved | yes |

These runs timed only the slowest read. So for the target of twice the healthy p99 there are still only [the medians above](#before-and-after), of a slow disk and a starved node.
A hung disk probably misses it until the swap, since its node is judged only as slow, after 12 s.

## The client

Each task has an average for its primary and for its standby. The one that was left fades, so it is tried again with a real read. That replaced the rules for stuck reads. Sending 1% of reads to the standby all the time
was not built: a healthy cluster would pay for it, since each such read has the standby probe its primary.

| version | a disk turns slow: back under twice the healthy p99 within 5 s |
| --- | --- |
| the primary is three times slower; both averages always fade | 6 of 8 |
| twice as slow | 5 of 5 |
| **twice; only the one that was left fades, and each caps the other** | 6 of 6 at a load of 60 |

**A wrong guess.** We blamed the factor of three for the misses. But both came just after a stall of the whole machine, in which a trial had given the standby an average that took half a minute to fade. The caps mend that.
Fading the average in use was wrong too: at one read a second it settled at a sixth of the truth.

A starved primary at first kept its reads, with a p99 of 11 to 22 ms against a healthy 9: hedges cut its slow reads short, so its average stayed under 5 ms. Such a read now counts four times.

`overload --scale 0.02`, twice, with both debug builds at once on a saturated disk: 18,400 and 22,800 payments a second, against 20,500 and 23,400 for 0.1.0. Under 100 requests went to a standby first,
so the turn does not explain **the 3 to 10% less**. The builds differ in much else, and we did not find the cause.

On a saturated machine about a tenth of the reads go to standbys with no fault at all, since averages pass 5 ms there.

**Relays.** The standby passes segments on with its own token, so the right `node` now covers that. Whoever has that token could already make a node give wrong answers. A tunnel of bytes would have kept
the client's token from end to end, but needs a second transport in both clients.

[The Java client has both too.](java-slow-nodes.md)

## What is left

- A node whose own transfers fill its link, so that renewals take 1.4 s, gives up its lease although it is only busy.
- The trial upload goes to `cluster/heartbeats/`. If a node may write there and not under `files/`, it gets its tasks back after each probation, and they stall for some seconds each time.
- By the code, a disk that refuses every write at once ends up with no file too, and is not judged.
- Ranged GETs of files are not judged, only reads of the placement.
- If two of three nodes with tasks become unreachable at once, neither is judged.
- A slow node keeps a task whose standby has no memory for more, or is in trouble too.
