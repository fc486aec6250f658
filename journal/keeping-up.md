# Keeping up: where each target stands

This is the current account of the full peak's tail, overload, floods, a hot task and external readers. [scheduler](scheduler.md), [hot-task](hot-task.md) and [readers-in-a-failover](readers-in-a-failover.md) have the designs.
[The manual](../docs/performance.md) has the last runs on 32 cores.

Unless a section says otherwise, runs had four cores that other programs shared, on a host that took up to 23% of their time. Builds had no LTO, and [switches](alternatives/overload-switches.patch).
One build's capacity moved by a third within minutes, so trust counts and traces. No answer was wrong.

| | target | measured | what stands in the way |
| --- | --- | --- | --- |
| the full `peak`: read p99 in the worst 5 s, ms | 10 | **10.6 and 139** in two runs. Nothing was changed for it since | [threads that wait for cores, on a machine that is 89% busy](#the-full-peak) |
| overload: goodput over one node's, on a quiet host | 90% | **81%,** as the mean of four runs over that of two | [the second node's own work](#goodput) |
| overload: light reads over 10 ms, on a quiet host | 1% | **4.1, 4.1, 7.2 and 7.4%** | [serving threads that get only an equal share of the core](#on-a-quiet-host) |
| another job's p99 beside writes; beside large batches, ms | 10 | 6.4, 8.9 and **11.2;** 6.7, while the host was calm. Far more while it was not | [flushes on the same cores, and a shared connection](#floods) |
| a third of `hot-task` on a disk, thousand payments a second | 70 | **54, 58, 52** | [the disk](#a-hot-task) |
| the same on tmpfs | 156 | **98, 76, 68** | the four cores |
| the same with nodes 1 ms away | no less | **87, 66, 67:** up to 12% less than the run before each | the proxy shares those cores |
| an external reader's longest read when its primary is killed; frozen, s | 0.25 | **0.45, 0.64, 0.49; 0.57, 0.65, 0.68** | [three requests in a row, for the first read](#external-readers) |

## The full peak

**We did not remove the bad windows, and could not bring the one of 139 ms back.** In its run, late reads waited 62% of their time in transit and 36% in their worker, which on one machine are both waits for a core. They waited 2% in the node.
A bare echo had a p99 of 16 ms in its own worst 5 s. No trace of that window exists.

Two runs differ more than most changes do. So one run of 210 s on 32 quiet cores [changed its settings every 6 s](alternatives/switches-during-a-run.patch), in a random order. For 2 s of each 6, three spinning threads at nice -19 stood for a host that takes 9% of the machine.
The build had an outdated profile. Each cell has the median and the 90th percentile of the seconds' read p99, in ms, over 12 to 19 seconds.

| setting | while cores were taken, and a second after | otherwise |
| --- | --- | --- |
| as it is | 8.4; 10.7 | 7.1; 9.9 |
| flush, compaction, storage and disk threads have slices of 3 ms, longer than a worker's | 7.9; 13.2 | 7.6; 8.7 |
| of 20 ms | 8.7; 11.4 | 7.7; 11.1 |
| they have a niceness of 10 | 8.1; 10.8 | 7.8; 26 |
| compactions and merges stop while under 8% of the machine is idle | 8.3; 9.9 | 7.2; 9.5 |
| the stand-in for storage and the checker have a niceness of 19, which eases the benchmark | 7.7; 26 | 6.7; 7.4 |
| connections are dealt out by CPU time, not by the clock, and clients never turn to a standby | **15.9; 51** | **11.6; 16.3** |

**No setting of the node gains more than the noise, so none was kept.** A tick of 4 ms and an echo's 2.9 leave 3 ms. While cores were taken, the serving threads ran for 7.5 cores' worth and waited for a core for 9.8. The workers ran for 12 and waited for 27.
What would move it is less CPU for each payment, or a machine that the stand-ins and the checker do not share.

Our wrong guesses:

- **That a shortage feeds on itself,** through hedges, reads at standbys and ever more serving threads. With cores taken there were 9 hedges a second. And the spreading is what holds the tail. The last row's seconds were probably most of the run's worst, which had 26 busy serving threads in place of 37. They took 8% less CPU, and the p99 was 1.6 to 1.9 times as high.
  At a scale of 0.085 on four cores, dealing by CPU time alone did the same: 16.6 ms against 8.4. Counting each connection's load 1.5 and 2.5 times gave 8.6 and 8.0 there, so we did not spread further. That node had only three threads, and the full size was not tried.
- **That bursts of compactions are the rest.** Stopping them cut their bytes by a fifth while cores were taken, and left the p99 as it was.
- **That serving threads wait for locks** which preempted threads hold. In 20 s of a small `peak` on full cores, one of their 29,000 sleeps was for a lock.

**Not explained:** in that run's worst second, with a p99 of 71 ms, 150 tasks had a read of 50 ms or more. That is as many as one node has, but only 13 reads were hedged. It had the niceness of 10.

## On a quiet host

`overload-with-standbys` with a retention of 25 s, on tmpfs, for 20 s, with the same switches. Six runs at a time had five cores each, and the host took none of their time.

| | thousand payments a second | light reads late, % | the serving threads wait for the core, % of the time |
| --- | --- | --- | --- |
| before | 56, 65, 68, 70 | 6.5, 4.9, 6.2, 9.3 | 61 to 81 |
| **a task that is little behind keeps its four shares** | 61, 64, 65, 71 | 7.4, 4.1, 4.1, 7.2 | 57 to 71 |
| one node: before; with that | 80, 83; 78, 83 | 6.1, 8.4; 5.3, 7.5 | 21 to 23 |
| and a task may be twice as far behind, with slices of 3 ms for upkeep | 62, 65 | 5.5, 6.6 | 49, 63 |
| two shares in place of four | 62, 67 | 5.4, 7.0 | 62, 69 |
| slices of 3 ms for upkeep | 69, 74 | 7.2, 9.5 | 65, 74 |
| a niceness of 5 for upkeep | 58, 65 | 1.5, 8.8 | 43, 50 |
| of 10, for the backlog too | 63, 68 | 1.3, 3.4 | 41, 50 |
| the same in place of all yields | 57, 62 | 6.2, 1.1 | 58, 48 |

**Why runs differed so much.** On a quiet host the late share stays between 4 and 10%. A host that takes time from the core does two things. It delays every read. And it lowers the capacity, until a light task needs more than an equal share.
Such a task was on time while it was light, since it may then take four shares. But one stall sent it to the backlog, where it had one, and it stayed there. Each of the 24 light tasks that is caught so adds about 4 points.
The goodput is a ratio of two single runs, and those of two nodes varied by a quarter even here. We did not find why.

**The change.** A task whose waiting reads cost 320 at most is charged a quarter for them, as for light ones. Its job is charged in full. That gains little or nothing above, where the core is fast. On a slow one, three pairs ran in turn, with equal seeds:

| | light tasks with over half of their reads late | light reads late, % | the host took, % |
| --- | --- | --- | --- |
| before | 6, 0, 3 | 37, 12, 27 | 24, 10, 27 |
| with it | 0, 0, 1 | 16, 19, 11 | 22, 20, 5 |

The host differed within the last two pairs, so only the first compares well.

**What stands in the way of 1%.** The serving threads need half of the core, and wait for it for longer than they run. In a trace their waits of over 3 ms were for each other (27%), storage threads (24%), flushes (20%), the backlog (11%) and the disk's writer (8%).
Only a niceness brought it near 1%, and only in three runs of six. We left it out, since it [starves flushes beside other processes](scheduler.md#why-no-thread-has-a-niceness), and would slow the requests that renew leases.
Four serving threads on the one core gained nothing that showed: 17 and 20% late against 20, in one run on a busy host. Nor did clients that never turn to a standby: 24% against 25.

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

This came before [the runs on a quiet host](#on-a-quiet-host). Traces of the core, and the late share of each task, showed three causes.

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

**Refusals kept the serving threads full.** Over 95% of the quiet job's waiting there was before the node read its request. A caller that was over its quota was refused, and its stream was read on: 2,000 requests of 4,096 keys a second, each decoded first.
The flood itself was served nothing meanwhile. Its quota stayed full, probably of replies that it did not get round to taking.

| beside batches, with the node on two cores | served, MB a second | the quiet job's p99, ms |
| --- | --- | --- |
| before | 0, 0 | 3.4, 6.5 |
| A refused stream is stopped like a flood's, until a read of its job leaves the backlog. | 3, 1 | 6.5, 6.0 |
| **A stream pauses for 50 ms after a read of a large message is refused.** | 36 | 6.7 |

**So it gains throughput, and no latency that we could show.** Our wrong guess was that the quota is full of reads that wait in the backlog: with none there, nothing stopped the stream.
Segments do not pause a stream, since reads may share it.

**What stands in the way.** Beside writes the p99 was 6.4, 8.9 and 11.2 ms. Flushes and compactions had 59% of the node's two cores, and a flush kept its core for up to 4.5 ms.
The earlier 16 to 60 ms came from a busy host. Three more runs at a load average of up to 370 had 14 ms to 2.8 s with no flood at all. Beside floods they had up to 223 ms, and once 1.7 s. Their batches were served 0, 1 and 29 MB a second, so the pause's gain rests on one calm run.

And a job that shares its connection with a flood waits behind it, since a node can only stop the whole stream. `nor_one_that_shares_its_connection` shows that, and is expected to fail. The mend would be flow control by job, which is not built.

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
