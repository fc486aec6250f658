# Keeping up: where each target stands

This is the current account of overload, floods, a hot task and external readers. [scheduler](scheduler.md), [hot-task](hot-task.md) and [readers-in-a-failover](readers-in-a-failover.md) have the designs.
**No run here shows a target met.** [The manual](../docs/performance.md) has later runs of overload and of the hot task on 32 cores.

Unless a row says otherwise, runs had four cores that other programs shared, on a host that took up to 23% of their time. Builds had no LTO, and [switches](alternatives/overload-switches.patch).
One build's capacity moved by a third within minutes, so trust counts and traces. No answer was wrong.

| | target | measured | what stands in the way |
| --- | --- | --- | --- |
| overload: goodput over one node's | 90% | **83%** before; **68, 71 and 80%** in the first forms of the changes and the last | [the second node's own work](#goodput) |
| overload: light reads over 10 ms | 1% | **14%** in the last form; 43% in the run after it without the changes, on a worse host | [light tasks that stay in the backlog](#light-reads) |
| another job's p99 beside writes; beside large batches, ms | 10 | **22, 60; 16, 36,** before the changes below | [serving threads that refusals keep full](#floods) |
| a third of `hot-task` on a disk, thousand payments a second | 70 | **54, 58, 52** | [the disk](#a-hot-task) |
| the same on tmpfs | 156 | **98, 76, 68** | the four cores |
| the same with nodes 1 ms away | no less | **87, 66, 67:** up to 12% less than the run before each | the proxy shares those cores |
| an external reader's longest read when its primary is killed; frozen, s | 0.25 | **0.45, 0.64, 0.49; 0.57, 0.65, 0.68** | [three requests in a row, for the first read](#external-readers) |

## Goodput

**A wrong premise:** that overload had got worse, from 78 and 5.7% to 71 and 16%. The first pair is of the whole scenario, and the second of a shorter one beside seven other runs. They cannot be compared.

The nodes' core before the changes, by 3 to 4 s of samples, with a retention of 25 s:

| % of the core | two nodes, 39,000 payments a second | one node, 46,900 |
| --- | --- | --- |
| lookups of light reads; of the backlog | 20; 24 | 27; 25 |
| the rest of the serving threads: messages, segments, wake-ups | 20 | 16 |
| flushes and compactions | 20 | 21 |
| storage's requests, writes of the disk cache, leases and the planner | 13 | 8 |
| disk reads a payment | 0.89 | 0.80 |

Twice the messages cost 4 points, and the standby's copy with a second member's chores 5. Those are 9 of the 10 that the target allows, before the 11% more disk reads.
No function has over 5%. Answers that the floor had passed before their batch was whole were 3% of the lookups. Taking each part as it comes would save those, and is not built.

## Light reads

Traces of the core, and the late share of each task, showed three causes.

| cause | the measurement | the change |
| --- | --- | --- |
| The serving threads need 40 to 47% of the core, which is more than an equal share. | Their waits of over 1.5 ms were mostly for flushes, also on the storage thread, and for compactions. | In an overload, flushes and compactions yield after each 64 KiB, and flushes stay off the storage threads. They stop that when segments are short of room. |
| A task's share grows only as the backlog is served, and that stands still in a burst of flushes. | With a niceness for all but the serving threads, even some of the lightest tasks were late for half of their reads. | A task may be 1,024 beyond its share, where it was 128. |
| A read in the backlog shares its thread with seven others. What a task gathers meanwhile is too much to be light. | In the last form, 20 of the 24 light tasks had 3 to 9% late, and four had 20 to 69%. | A light read may cost 96, where it was 64. **That is not enough.** |

Each is one run, with a retention of 12 s. The runs of a group were made in turn.

| | light reads late, % | thousand payments a second |
| --- | --- | --- |
| before | 13.4 | 46.9 |
| flushes always yield, with slices of 5 ms | 6.1 | 42.7 |
| a niceness of 10 in place of all yields | 11.0 | 36.6 |
| flushes always yield, with slices of 1 ms, and two slots | 13.4 | 48.9 |
| the same with 3 ms, a cost of 96, and no reads at the standby | **4.5** | 48.2 |
| the same with two shares for a light task, not four | 26.7 | 47.6 |
| the kept rule for flushes, a cost of 96, and four slots | **4.2** | 41.7 |
| the same with eight slots and a cost of 64 | 12.1 | 40.8 |
| the same, and reads that are no prefetch may cost 256 | 17.7 | 36.9 |
| on a host where an echo took 15 ms: the kept rule and 96; with the allowance of 1,024 | 48; 27 | 27.4; 30.3 |

On a disturbed machine of 32 cores, five runs at once, the first form without the larger allowance **gained nothing** on two nodes: 15 and 19% late, against 16 and 21. On one node it had 4.6 and 8.5, against 12 and 13.
On two nodes, about 80% of the light tasks' time behind was then in the node, which is how the second cause was found. The cost of 96 was not measured by itself.

**Fewer slots were not kept,** though they did best here. A test wants six waves side by side at a disk, since fewer once [lowered capacity](overload-regression.md). Admitting a read only while the backlog's thread has nothing to run would serve both, and is not built.

## Floods

With the node on one core, we listed each gap of over 11 ms between the quiet job's answers, with what the core did in it.

- **Beside batches** the serving thread spent up to 18 ms of a gap on the flood alone. Turns were charged by the wall clock, so by our reading a job that lost its core during its turn waited as long again. They are now charged by the CPU clock. A test shows that, and **it was not timed.**
- **Beside writes** the core was in the sorts and filters of flushes, which are not sliced, in flushes on the storage thread, and in segments that are parsed before they are refused. A flood's flushes now give way as in an overload. That was not timed either.

The rule by which a flood's flushes yield, in its earlier form, gave a p99 of 3.8 ms with the node on two cores and the flood on one, and 23 to 56 with one and two.
On that disturbed machine, with four cores and three, it gave 60, 26 and 22, and 40 without the rule. So its gain is not shown.

**What stands in the way.** Over 95% of the quiet job's waiting there was before the node read its request. A caller that is over its quota is refused, and its stream is read on, so decoding and refusing keep every serving thread full.
Without the quota, the p99 beside batches was 7.4 ms against 15.5, and the flood was served 153 MB a second against 94. Stopping such a stream could replace both that refusal and the delay of a segment's. It is not built.

## A hot task

These runs had the optimized build of `399d28e0`, for 8 s. Nodes, worker, checker and stand-ins took 2 to 3 of the four cores, and others the rest.
On tmpfs the task waited in transit for 52 to 58% of its time, though an echo took 4 to 6 ms at the p99. On the shared disk it waited for that for 54 to 75%. So they say little of a quiet machine.

## External readers

By the example `reader_failover`, with storage that answers in 20 to 200 ms. Each build had three kills and three freezes, and all twelve ran at once on four cores. Before bundles it was 0.20 to 0.31 s, and in the last release 4.9.

The standby must rule out a drop, which was one GET of a manifest. On bundles it used the general read of a manifest, which does more than a drop needs: it proves that the commit counts.
It now *peeks*: it takes a commit that may never count, so it waits for no claim, and it reads the placement beside the listing. Apart from that, every read of another member's bundles looks for the seal beside the head and the chain, and not after them.

| read | requests in a row, before | ms | now | ms |
| --- | --- | --- | --- | --- |
| the first after the fault | the primary's listing, its head, the bundles before that, its seal, the placement | 512 to 900 | the listing, the head, the bundles before | **450 to 684** |
| later ones | the listing, the placement | 112 to 423 | both at once | 73 to 234 |
| the slowest during the takeover | it waits for the claim | 701 to 974, in five runs | the same as later ones, or behind the takeover's own listing | **259 to 341** in three runs, and under 235 in three |
| reads over 0.25 s, of those until the failover | | 51 of 93 | | 9 of 173 |

**What stands in the way** is that no object at a known path tells of a drop. A member's head has to be found by a listing, and only the head says where its chain begins. Three requests of up to 200 ms cannot promise 0.25 s, and nor could two.

| option | requests in a row | why not |
| --- | --- | --- |
| Read the last 128 bundles of the listing beside the head. | 2 | It still misses, and wastes most of those GETs. |
| The standby follows its primary's bundles all the time. | 2, since the last bundle is new | Its cost grows with the pairs of nodes. |
| A drop first writes a marker at a fixed path. | 1 | A PUT and an object for each dropped partition, which is what bundles ended. |
| A drop waits for its standby, which then reads only the placement. | 1 | A drop, and so an owner that must start over, would wait for as long as the two nodes cannot reach each other. |

## What each limiter earns

| | without it | verdict |
| --- | --- | --- |
| the pool for patient pages | Such a read keeps its place in the line of misses, and its test of starvation passes. | **deleted** |
| the handling of stalled reads in `bench shapes` | The client's `set_backlog` does it, now for scans too. No draw was timed again. | **deleted** |
| turns | [A p99 of 2 s](scheduler.md#on-a-quiet-machine) beside gets. | stays |
| the delay of a repeated refusal | Beside writes the quiet job's median was 5.2 to 8.1 ms in four runs, against 2.5 to 4.6. On one core the flood got a quarter less done. | stays |
| quota | It costs latency, as above. It is what bounds waiting requests and replies. | stays |
| write stalls | With compactions held for 14 s and a flush each 250 ms: 33,300 payments a second against 35,200, and an amplification of 4.5 against 6.8. Neither run had a segment refused. | **No gain shown.** It stays, since no run had a youngest run of the 100 MB at which it bites. |
| the pacer | `peak --scale 0.015 --tasks 48`, both at once: the worst 5 s compacted 8.6 MB a second against 7.6, and read p99 was 5.6 ms in both. | **No gain shown.** That is below its least rate, so it stays for [waves](waves.md) at full scale. |
| the pool for few misses, the small loans, the fill budget | **Not measured by themselves.** The patch has a switch for each. | stay |
