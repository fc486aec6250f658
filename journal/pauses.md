# The pauses of a failover and of a mass move

**The problem.** `failover` paused tasks for up to 426 ms, against a target of 100. In the full `rebalance`, the slowest 1% of moves took 5 s, against a target of 1.
Traces at a scale of 0.06 had suggested a cause for each: a claim that turns reads to files which are not local, and moved tasks that start with no cache and no filter.

## Where it stands

This section, [what was tried last](#what-was-tried-last) and [a lost zone](#a-lost-zone) are current. The others are older.

| target | last measured | what stands in the way |
| --- | --- | --- |
| `rebalance`: move p99 under 1 s | **2.3 s;** 8.6 on [a busy host](where-the-time-goes.md#a-host-that-took-up-to-a-quarter) | [Storage's latency, and then CPU.](#the-waits-of-one-move) The usual open takes 0.7 s and the slowest 1.1 to 1.3, since a partition's commits go one to a bundle. Then all tasks read their backlog at once, with empty caches. |
| the same: 99% on time again in 3 s | half after 2.5 s, 90% after **3.7,** the last after **14** | CPU. Before the move the machine is only 2 to 4% idle. The last is the task with ten times the mean load. |
| `failover --scale 0.75`: no pause of 100 ms | 75 ms, in [one run](where-the-time-goes.md#faults); **1.9 s** in [a later one](where-the-time-goes.md#a-host-that-took-up-to-a-quarter) on a busy host, which is not explained | [The read that needed a GET](#the-read-that-needed-a-get) is mended. One whose primary is dead or frozen still waits for a GET if the standby's disk is full. |
| A steady cluster moves nothing. | [No claim in 200 s of the full peak](where-the-time-goes.md#the-full-peak-1) | Nothing. [A cluster's first two minutes](zones-and-restarts.md#on-bundles) are not steady. |

**Moves had not got worse.** One run had a move p99 of 4.3 s while its host took up to 15% of the CPU. So both builds ran `rebalance --cache-on-tmpfs --seconds 45 --seed 9421` on 32 cores whose host took 0.1%, once each. Both were profile-guided, without BOLT.

| | move p99, s | on time again, s: half; 90%; last | payments a core-second |
| --- | --- | --- | --- |
| `399d28e0` | 2.52 | 2.48; 4.89; 29.9 | 19,471 |
| `10278331`, which pipelines opens | 2.33 | 2.45; 3.66; 14.3 | 20,137 |

## What was tried last

We traced every open, commit, bundle and first read of `rebalance` on four cores, with all tasks moving every 8 to 11 s. Builds had no LTO, and other programs shared the cores.

| scale; the host's share | moves | opened, s: the median of each move; the slowest | first read, median, s | move p99, s |
| --- | --- | --- | --- | --- |
| 0.065; 5% | 4 | 0.58 to 0.74; 1.38 | 0.12 to 0.23 | 1.45 |
| 0.08; 1% | 4 | 0.63 to 0.73; 1.07 | 0.14 to 0.30 | 1.56 |
| 0.09, which leaves no core idle; 12% | 4 | 0.65 to 1.02; 1.59 | 0.22 to 0.73 | 2.56 |

**An open ends with a bundle, and those take about 0.35 s each.** The usual one waits for the bundle under way, and then for its own. If its partition has a flush that is uploading or staged, that takes a bundle of its own first, since a partition has one commit under way at a time.
In 1 to 2% of the tasks a compaction's commit then gets in between, which makes four. So with cores to spare, 1 s is missed by the opens alone.

In the 0.6 s after the opens, the first run's cores were 1% idle, and no function had 3% of them. Compactions took 11%, against 3% shortly before: the open's run makes one due in most trees.

| guess | the measurement | verdict |
| --- | --- | --- |
| A new task has no read times, so its first reads count as overdue and are done twice. | Of 918 hedges in four moves, 2 were of reads that were overdue on a primary. Most followed 10 ms of silence. Nodes did 1.01 times the lookups that tasks asked for. | Wrong, at that load. |
| An open that follows a flush is staged a moment too late for the next bundle. [A longer gathering](alternatives/longer-gathering.patch) would catch it. | In 16 moves, every other one with it: 7 of 149 such opens missed their bundle, and 7 of 130 without. The opens' p99 was 1.09 s against 1.31, but the moves' 2.7 against 2.1. | No gain shown. |
| [Compactions can wait for the next flush.](alternatives/no-compaction-after-an-open.patch) | In the same 16 moves, the mean from the open to the first commit was 0.34 s with it and 0.41 without. The host took up to 36%, and the slowest move fell in the second group. | Within the noise. By the profile it can gain 8% of that phase. |

We also extended the model of [the open](#the-waits-of-one-move), with 150 partitions on each of four nodes, a flush age of 5 s, and no compactions. Each is the mean of 60 runs.

| | median; p99, s |
| --- | --- |
| as it is | 0.63; 0.95 |
| A bundle waits for the opens that are uploading. | 0.64; 1.01 |
| A partition stages its next commit before the last is confirmed. | 0.63; 0.87 |
| both | 0.62; **0.71** |
| A bundle's PUTs go beside the last one's look for the seal. | 0.56; 0.88 |

Only both together gain much, and neither is built. The second would change what a flush, a compaction and the row cache may assume of the version that they build on.
**Even 0.71 s would miss the target at full size,** where the first commits follow the opens by 0.9 s at the median. Only a task that reads during its open would make that up, and rule 1 gives it no state to read until then.

## A lost zone

On [96 nodes](the-full-rate-on-a-terabyte.md) a lost zone left tasks up to 17 s late, and the job needed 40 s to catch up. We had inferred that the fills of new standbys were the cause.
So we ran `zone-loss --scale 0.08` on four cores, with that cluster's flush age of 60 s, four times the memory, and disks with room for new standbys. The first four were run in turn.

| fills | downloaded, GB | the worst task was late by, s | reads were 1 s late until, s | the host's share |
| --- | --- | --- | --- | --- |
| as they are | 2.1; 1.8 | 9.8; 8.4 | 17; 13 | 16; 9% |
| held to 1 MiB/s | 0.1 | 7.7; 7.8 | 9; 9 | 10; 6% |
| [slowed to 16 MiB/s while a turn on the backlog's threads takes 2 ms](alternatives/fills-behind-the-backlog.patch) | 1.7; 1.5 | 8.7; 9.0 | 10; 11 | 3; 2% |

**Most of the delay needs no fill.** A task whose worker and primary died together must open again, and that waits for the takeover:

| | s from the kill |
| --- | --- |
| The leases are revoked. | 3.5 to 4.2 |
| The seals, the placement, a bundle for the slots and one for the partitions: the open can begin. | 5.2 to 6.6 |
| The open's bundle is confirmed. | 5.9 to 7.6 |
| Up to a minute of log is replayed. | 6.4 to 9.5 |

Those are seven tasks of the first run. **Fills then add 1 to 2 s to the worst task, and 4 to 8 s to the catching up.** They come at the same moment, and give way only to a slow disk, not to busy cores.
Here they lasted 6 s, and on the terabyte about 40, which is how long that job was late. So the cause shows, though only in two runs each.

**What stands in the way is a signal that the cores are short.** The probe that we tried mostly found a thread at once, and fills still ran at 330 MB/s in all.
A signal that works must also leave alone a machine that is only busy: at the 64 MiB/s to which fills yield, the new standbys of `failover --scale 0.75` would take a minute, by arithmetic, and a second fault would find them cold. Until there is one, `--fill-rate` makes that choice.

## The waits of one move

We logged each wait of each task, in one full-size run on 32 quiet cores, built from an outdated profile without BOLT. All 600 tasks moved four times, 16 s apart, each time with other settings. No worker froze.
Each cell has the median and the 99th percentile, in ms. The second move found the machine already behind, with a read p99 of 138 ms, and is left out.

| wait | as it was | opens hurry the bundles, and merge no runs; twice |
| --- | --- | --- |
| the log's fence | 2; 47 | 1; 11 and 1; 14 |
| the open's file | 132; 335 | 102; 216 and 103; 212 |
| the same where it merged runs, as a seventh did | 172; 348 | none |
| its bundle, with the wait for the one before | **551; 832** | 609; 768 and 502; 788 |
| a partition's whole open | 771; 1,338 | 813; 1,011 and 684; 1,082 |
| the same where it met a running flush, as 11 to 16% did | 1,074; 1,405 | 1,108; 1,555 and 1,005; 1,432 |
| the replay | 0; 4 | 0; 5 and 0; 4 |
| **until the task has opened** | **1,006; 1,441** | 905; 1,419 and 795; 1,374 |
| its first read | 433; 970 | 514; 925 and 481; 835 |
| its second read | 300; 963 | 268; 926 and 271; 793 |
| the log's commit | 10; 201 | 9; 166 and 9; 90 |
| **the move** | **1,875; 2,835** | 1,793; 2,878 and 1,697; 2,466 |

**So those two changes shortened the usual open, and not the slowest,** which are those behind a running flush. Such an open began its upload only after that flush's bundle, and so missed the next one too.
It is now pipelined behind the flush, as a large flush is. That came after this run. In a test with uploads of 1 s, the open takes under 1.2 s, where two uploads in a row would take 1.9.

| the first move, by second | before | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| payments committed, thousands | 505 | 92 | 377 | 747 | 659 |
| lookups on nodes, thousands | 496 | 560 | 1,480 | 725 | 667 |
| disk reads, thousands | 526 | 170 | 739 | 758 | 731 |
| cores: nodes; workers | 14; 13 | 10; 3 | 17; 11 | 15; 12 | 16; 12 |

Blindness triples the lookups for one second, and adds hardly any disk reads: there is one for each payment before and after. Filters need no scan, since they are the files' own. Each partition flushes once more, in the second in which the workers are idle.
From the second second on the cores are full, and the backlog is gone after about four. The busiest tasks get only an equal share of a core, so read p99 was over 100 ms for 6 to 7 s.

**What the open could be.** A small model of a node's bundles, with requests of 20 to 200 ms and no CPU, gave these times for 300 partitions, in seconds. Each is the mean of 25 runs of four nodes.

| | a flush age of 5 s: median; p99 | of 60 s | built |
| --- | --- | --- | --- |
| as it was | 0.65; 1.33 | 0.69; 0.92 | |
| Opens hurry the bundles. | 0.59; 1.19 | 0.59; 0.80 | yes |
| and are pipelined behind a running flush | 0.62; **0.88** | 0.58; 0.78 | yes |
| and a bundle waits for the opens that are uploading | 0.59; 0.95 | 0.57; 0.62 | No: another mechanism, which gains only where flushes are rare. |
| in place of that, a bundle's PUTs go beside the last one's look for the seal | 0.49; 0.86 | 0.51; 0.71 | No: it changes the protocol that was modelled. |

Only an open ends a pause that has begun. When refused segments did so too, a node without a disk flushed faster than its GETs could merge, which a test caught.

**Our wrong guess** was that an open's file should be a piece whatever its size. The file takes 0.1 s, mostly beside the bundle before, and a node's 300 files would make a bundle of about 100 MB.

**Why 1 s is out of reach here.** With rule 1 and this storage, the slowest opens take 0.9 s on idle cores. A task's first commit then follows two reads of its backlog, and those of 600 tasks fill this machine for 0.8 s.
At a scale of 0.04, where the cores are half idle, the same four moves had medians of 0.8 to 1.0 s, and their slowest tasks took 1.1 to 1.4 s. That was without the pipelining too.

## The read that needed a GET

We logged the state of the file at each miss, in one `failover --scale 0.75 --seconds 100` on 32 quiet cores. It had one miss, 20 s after the kill and before the freeze. That second had the longest pause, **193 ms.** The next longest was 82, as the claims ended.

The miss was on a **standby whose primary was alive.** Three disks then had to hold what four had, so the standby had evicted the cold 1.7 MB of a file of 3.8, which was 68 s old. It had all chunks that the primary had reported as hot, so it took reads.
**So no read had turned to a manifest whose files were not local,** which is what we had suspected. The client had sent this read there by its own choice, and then did not ask the primary: a read looked at its age only every 200 ms, and a node that had been answering got 320.

| option | verdict |
| --- | --- |
| A standby takes reads only while it has every chunk. | At a freeze, each standby with a full disk would first wait 100 ms for its probe of the primary. |
| A standby refuses a read that misses, if its primary answers a probe. | It would serve all clients. But a primary with a slow disk answers probes too, and without disks most standbys miss. |
| **The client asks the primary too, once the standby has taken twice as long as the task's longest recent read, and 5 ms.** | Chosen. Only such reads look at their age at each tick. In a test the read takes under 50 ms, where it took the standby's 200. |

The Java client does so too, also for a standby that it prefers for its zone. What that sends across zones was not measured. In the same run, standbys switched 6,042 times to a manifest whose downloads had taken over 2 s. We did not note when. No read met one of those files.

## A claim's files

A primary that dies may have committed a file that its standby never heard of. The claim finds it in the manifest. The code had three ways to go on without it, and each now has a test in `fills.rs` that failed before.

| what happened | the test, before; after | the change |
| --- | --- | --- |
| The claim waited only 2 s, as a standby does for the sake of the floor. Nothing but segments waits for a claim. | 4 reads missed; none | It waits up to 10 s. |
| Any other plan, such as that of a standby which is woken, was made for the old manifest. It emptied the claim's queue, which then counted as done. | reads missed; none | The replica keeps the manifest that it is loading, and every plan is for that. This holds for a standby's updates too. |
| The loads had the lowest rank for GETs and for memory, like the fills of new standbys that begin at the same moment. | 20 claims took 0.62 s; 0.37, which is their GETs | They have a lane of their own, with the rank of reads. The test covers the GETs, and not the memory. |

**Not built:** to claim at once, and keep the owner's reads on the older manifest. That would also have to hold the new primary's floor below its durable offset, and the row cache knows only one version.

**It was not the cause of the longest pause at full size.** A run at a scale of 0.035 on three cores had one miss, and a longest pause of 37 ms. These are single runs of
`failover --scale 0.75 --cache-on-tmpfs --seconds 100` on a quiet 32-core machine, [built as elsewhere](where-the-time-goes.md):

| | `2246e10b` | with the change |
| --- | --- | --- |
| GETs that reads waited for | 35 | 15 |
| tasks that the freeze paused for 100 ms | 391 | 128 |
| read p99, ms | 35 | 13 |
| **the longest pause, ms** | **348** | **420** |

The longest pause came in the second in which the claims after the kill ended, and **no read needed a GET in that second.** The nodes went from 9 cores to 14 or 16, for resent tails, their flushes and 0.5 to 1.1 GB/s of fills.
The paused tasks waited about 60% of their time inside the node, while the machine was 20% idle. Pauses of 130 to 250 ms came back whenever fills ran. So something in that work holds up the serving threads. We have not found what.

With [the scheduler](scheduler.md) too, at `7c0c9c96`, one more run had 13 GETs that reads waited for, and a read p99 of 12.5 ms. The kill paused tasks for 285 ms, again with no GET.
The freeze paused them for **354 ms,** in a second that had 12 of those GETs and 108 claims. So reads can still meet a file that is not local. A disk that is too full, or a standby that the floor had passed, would both explain it.

## A moved task

We counted first, at a scale of 0.06, where three cores are half idle. There a move takes 0.37 s at the median and 0.64 at p99, and every task is on time again in the next second.

| in the second of a move of all tasks | usual | three moves |
| --- | --- | --- |
| lookups on nodes | 22,000 | 54,000, 57,000, 51,000 |
| disk reads | 18,000 to 26,000 | 33,000, 30,000, 40,000 |
| flushes | 15 | 74, 73, 77 |
| the nodes' CPU, s | 0.7 | 0.98, 0.91, 0.97 |

So blindness and rule 1's flushes together cost the nodes about 0.4 s of their usual work, and it is over within the second. At full size, in two runs of `rebalance --cache-on-tmpfs --seconds 45`:

| | |
| --- | --- |
| move p99 | **1.66 and 1.93 s** |
| half, and 90%, of the tasks on time again | 1.2 and 1.7 s; 1.7 and 2.2 s |
| the machine was idle, before the move too | 4 to 5% |
| lookups in the two seconds of the move; in two usual seconds | 3.4 and 4.1 million; 1.1 |
| disk reads, likewise | 1.5 and 1.7 million; 1.2 |
| tasks that had their filter within the move's first second | 287 and 160 of 600 |

The last tasks had late reads until 11 to 13 s. That is when the frozen workers wake, so these are probably their stale reads.

At `7c0c9c96`, move p99 was **2.02 s.** Read p99 was 0.9 to 1.6 s for three seconds, and first stayed under 10 ms 18 s after the frozen workers woke. It was 44 ms in the second before the move.

| option | what it would save | built |
| --- | --- | --- |
| Load the filter during the open, on a hint from the primary. | A third of the blind lookups, but those are the cheap ones: the node answers them from its own filters, with no disk read. | no |
| Hand the task its hot rows. | Nothing in all: a node whose files are on a disk keeps no rows, so each card costs the same disk read. It would only move that work into the open's wait. | no |
| Warm the cache from the end of the log. | The profiles, but not a card's ten events. With a family those come from the same block. | no |
| Answer the open before it is durable. | 0.3 s on idle cores. On full ones an earlier prototype made moves slower, and it breaks rule 1. | no |

**What stands in the way is CPU.** A move stops all work for the 0.4 to 0.7 s of its opens, and a machine that is 95% busy must then make that up. Lookups also rise further than blindness explains, which is to about 2.3 million:
the job drops a read that has stalled, in order to announce its backlog, and then asks again. The next steps are a way to prefetch beside a running read, which [was built later](hot-task.md#the-client-prefetches-by-itself), and opens that share one write.

## Downloads counted twice

**Wrong guesses:** a lock, page faults, the allocator's purge, or a blocking call on a serving thread. We traced every serving thread of `failover --scale 0.75` with `bpftrace`, from each return of `epoll_wait` to its next call.
In the seconds with pauses of 200 to 274 ms, no thread was away from its sockets for over 29 ms. So the reads waited for something, while their threads did not.

**The cause.** The memory ledger adds what is promised to what it measures. A download's grant stayed a promise after its buffer had been allocated, so it counted twice.
During fills the ledger therefore seemed to be nearly empty, and a node that is short of memory ran one wave of lookups at a time, for all its tasks.

**The change.** A download stops counting as promised when its response begins, which the bucket now tells it. Counting it as allocated from its request on would have needed no such call, but would leave all downloads uncounted until their first bytes.

These are single runs of 100 s, all on bundles. The first three were built from the profile of `f74f0e35`, which fitted less each time.

| | longest pause, ms | read p99; in the worst 5 s | GETs that reads waited for |
| --- | --- | --- | --- |
| before | 274 | 38; 126 | 19 |
| downloads counted once | 131 | 8.1; 43 | 2 |
| and a shortage leaves reads an eighth of their pool, in place of one wave; with other changes | 153 | 9.2; 15.7 | 7 |
| and only allocated memory makes a shortage; the optimized build of `00d922a1` | **142** | 6.9; **10.9** | 3 |

In the second run, both pauses of over 100 ms came in seconds in which waves ran one at a time. The ledger was then short only by promises: allocated memory never reached its reserve.

**What is left is a GET.** In the last two runs the only pause of over 100 ms came in a second with one such GET, which takes 20 to 200 ms. The kill cost 83 and 63 ms. [The cause was found later.](#the-read-that-needed-a-get)

## A moved task, on bundles

Single runs of the full `rebalance`, with that outdated profile. They left 0 to 7% of the machine idle, and read p99 was over 10 ms before the move too.

| | move p99, s | payments in the first two seconds | lookups in the second | filters loaded in the first; the second |
| --- | --- | --- | --- | --- |
| `d3ae837c` | **2.4** | 143,000; 378,000 | 1.4 million | 151; 417 |
| a later build, whose client prefetches for its backlog | **3.0** | 111,000; 205,000 | 2.1 million | 79; 505 |
| and asks for its filter as soon as it has opened | **3.2** | 115,000; 183,000 | 2.2 million | 36; 526 |

**Asking for the filter at once gained nothing, so no hint was built.** The opens themselves take most of the first second, with half of the machine idle. In the second run 816 of their 1,200 flushes had ended in it, with 937 PUTs.
So most probably upload a file before their bundle, which is two writes in a row. The backlog must then be made up on full cores.

A task now prefetches nothing beside its first batch, which was not timed at this size.
