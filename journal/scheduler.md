# One scheduler, by task

**Later** [keeping-up](keeping-up.md) has the current figures, and what has changed since.

**Decision.** Nodes read their sockets at all times. A small read of a task that is within its share runs at once. Any other waits in one queue, by job and then by task, and runs on threads of its own.
One pure function, `limits/order`, ranks the waiters there, at the disk and for the memory of lookups. No thread has a low priority: work that can wait offers its core to others, until it falls due.

**It is not the one queue that was designed.** It replaced the read window, the placing of large reads and the threads' niceness, and later [the pools of running lookups and of results](#one-pool-for-running-reads). [Other limiters stay](#what-it-did-not-replace).
**Light tasks miss their target of 1%, and the rate under overload has fallen, by about a fifth:** [the two pull against each other](#on-a-quiet-machine).

Unless a section says otherwise, runs here had five cores of a 32-core machine whose other cores were busy, and release builds without LTO. The same build's capacity moved by up to a third within minutes.
Each figure is one run. "Before" is `3931d6fc`. No answer was wrong in any.

## The problem

- **Light tasks waited behind backlogs.** In `overload-with-standbys`, 60 to 100% of their reads took over 10 ms. A job's window had stopped the stream, which light tasks share with heavy ones.
- **On a full machine the busiest task waited for a full tail,** for 55% of the time in one run of the full `peak`.

## How it works

| class | work | threads | order within it |
| --- | --- | --- | --- |
| light | probes, segments, and reads that cost at most 64 lookups and are within their task's share | the connection's, with a time slice of 0.5 ms | jobs take [turns](noisy-job.md) |
| upkeep | flushes, compactions, fills | their pools, with a slice of 1 ms | compactions yield after each step, unless a tree has 10 runs |
| backlog | other reads | a pool with a slice of 20 ms | the job that has had least, and its task that has had least |

- **A read's cost** is known before it runs: its lookups, and a sixteenth of the rows that its ranges may give.
- **A task's share** is four times what each of its job's waiting tasks gets. It [keeps that in the backlog](keeping-up.md#on-a-quiet-host) while it is little behind. So it needs no estimate of the node's capacity, and while no read waits it costs one atomic load.
- **The backlog has two slots for each thread,** and eight at least. A slot is a part of one pool of memory. A read that waits for one holds only its request. One that needs object storage gives its slot back.
- **It has one thread for each 64 MiB of memory,** and no more than `--threads`. So a slot is large enough for a wave.
- **A backlog leaves a quarter** of the disk's queue and of the lookups' memory to light reads, which also pass its waiters.
- **The backlog yields its core** after each 0.5 ms, but only once more tasks wait than it has threads, or in a flood.
- **A stream is stopped only by a flood:** when its task has 4,096 lookups waiting, or its job a 32nd of the memory.

The simulation runs the order, the slots and the stopping of streams. It has no cores, so it says nothing of slices and yields.

## Results

| | target | before | after |
| --- | --- | --- | --- |
| light reads over 10 ms, at twice the capacity | 1% | 66 to 96% | **13 and 15%,** and 20 and 32 on a busier host |
| thousand payments a second in those runs | | 53 to 81 | **58 and 59,** and 41 and 36 on that host |
| that rate over the rate of one node without standbys | 90% | [82 to 92%](no-read-twice.md) | **79%:** 59 over 75 |
| another job's read p99 beside [floods](#floods) of reads; of writes, ms | 10 | 6 to 7; 34 | 5 to 7; **11 to 15** |
| the busiest task's time with [a full tail](#full-tails), on full cores | none | 29 to 33% | none |
| `peak --scale 0.05` on a disk, payments a core-second | no less | 16,310 | 16,400 |
| the same at 0.02 | no less | 13,530 | 14,500 |
| a third of `hot-task`, thousand payments a second on a disk; on tmpfs | | 46.5; 49.4 | 49.2; 54.5 |

Of the four runs under overload, those with 15 and 32% had slices of 1 ms for upkeep, as now. The others had 20.
The last three rows are of pairs that ran at once on the same cores, and the later build has other changes too. Those cores were full in `hot-task`, so it shows only that nothing was lost.

## Light reads: what each change gained

`overload-with-standbys` with a retention of 25 s, on tmpfs, for 8 or 12 s. The runs were made in turn.

| | light reads over 10 ms, % | thousand payments a second |
| --- | --- | --- |
| before | 96, 66, 88 | 53, 81, 70 |
| the queue, with the backlog at nice 5 or 10, and light reads counted twice toward a task's share | 75 | 45 |
| counted once | 30, 27, 16, 25 | 55, 53, 56, 55 |
| not counted | 8, 13 | 65, 56 |
| and the backlog yields | 6.5, 7.6, 12 | 59, 52, 54 |
| and flush, storage and disk threads at nice 5 | **2.0,** 5.5 | 59, 49 |
| counted a quarter; the backlog yields at nice 0, with a slice of 1 ms | 40 | 66 |
| the same with 5 ms, and only when overloaded | 26 | 62 |
| **with 20 ms** | 13 | 58 |

**An equal share is too little.** At twice the capacity, an equal share is about 1,400 payments a second, and the light half of the tasks have 500 to 960. Their reads are small, and so dearer.
They went in and out of the backlog, and a task that is in it catches up slowly.

**What it costs.** A light payment took the serving threads about 11 µs, and one in the backlog 8.5. Six workers send two nodes 3,000 messages a second for as long as any of their tasks is on time.
That is about a tenth of the core. The old order also gave compactions almost nothing, where they now take 5%, so its rate would not have lasted.

**What stands in the way of 1%.** The serving threads of the two nodes use half of the core, and wait for it as long again: for each other, and for flushes and requests to storage.
A bare echo on that core has a p99 of 2 to 4 ms, of the 6 that a tick leaves. Only a niceness for upkeep brought it to 2%, and that is unsafe, as the next table shows.

## Why no thread has a niceness

A niceness counts against every process of the machine, and an unprivileged thread cannot take it back. `peak --scale 0.06` with a fifth of its retention ran at 70,000 payments a second on two cores, which
its workers and nodes filled. Each pair ran at once, on cores of its own. The busiest task is offered 19,400 a second.

| | thousand payments a second | the busiest task's lag, s | light reads over 10 ms, % |
| --- | --- | --- | --- |
| before; and the backlog at nice 10, always yielding | 68; 60 | 2.1; **11.1** | 20; 7 |
| always yielding, at nice 0; and at nice 5 | 62; 60 | 8.9; 10.6 | 34; 21 |
| before; and **yielding only when overloaded** | 67; 65 | 2.6; 4.8 | 27; 19 |

With upkeep at nice 5 too, a larger run on five cores left 42 of 90 tasks behind, against one without. The host was slower in that run, so not all of that is the niceness.

A yield does the same work, and can be left out at any moment. On Linux 7.3 a thread that yields gives up the rest of its slice, so the slice sets how much it gives way. Older kernels were not measured.

## Full tails

**A wrong guess:** that reads starved the flushes. They starved the *compactions*, which ran at nice 10 and yielded after each step. Trees then reached their cap of 12 runs,
each flush rewrote the youngest run, and the write stall halved the rate for each 16 MB of that. It takes over 20 s to show. The same pair, for 90 s:

| | the busiest task waited for a full tail | its payments a second | write amplification | payments a core-second |
| --- | --- | --- | --- | --- |
| before | 33% of the time, and 29% in another run | 7,500 | 5.2 | 35,700 |
| compactions rank with flushes once a tree has 10 runs | **never** | 11,000 | **2.6** | 37,900 |

That task stayed behind in both, since the cores had no room. Both still reached 12 runs at times. Upkeep had slices of 20 ms in these runs.

## Floods

`noisy_job` with 64 connections and its cache on tmpfs, for 4 s. The node had three cores, and the two jobs shared two others. The quiet job's p99, in ms:

| | gets | 4,096 gets a request | scans | writes |
| --- | --- | --- | --- | --- |
| before | | 6.2 | 7.3 | 34 |
| the queue | 5.2, 4.0 | 9.5, 5.1 | 5.8 | 43, 49 |
| and stopped streams hold no read | 7.2 | 5.0, 5.0 | 6.6 | |
| and only slices of 1 ms for upkeep, in place of 20 | | | | 42, 36 |
| and only a delay of 50 ms for a repeated refusal | | | | 36, 20 |
| **both** | | | | **15, 11** |

The flood of scans was served 526 MB a second, and 136 before. That of writes got about 320 throughout. That of large requests was mostly refused, before and after.

With the floods' own threads on the node's cores too, large requests were served, and **the quiet job fares worse than before:** 73 ms against 35, with 71 MB a second served against 112.
While each stopped stream kept one read in the queue, it was 248 ms and 23 MB. The rest is not explained.

The delay is close to [an option that was once dropped](noisy-job.md#not-kept). That stalled the next segment, and this holds back only a refusal that has been decided.

## Answers that nothing counted

With 32 cores visible on a busy machine, the siege took a node of 128 MiB to as much as 137. **Two wrong guesses:** the spare buffers of 24 backlog threads, and messages that 24 serving threads decode at once.
All 119 stacks had 4 MiB. A count of live allocations by size, printed at each new peak, showed five to seven rows of 8 MiB, while loans covered one.

A read gave its loans back on the backlog's thread, and its stream counted the reply only when that connection next ran. A flood delayed that for seconds. Meanwhile one more read overdrew the ledger every 500 ms.
Before the scheduler both steps were in one poll. Now a read keeps its slot and its loans until its connection has taken the answer.

| the highest resident size, MiB, with six sieges at once | over gRPC | over frames |
| --- | --- | --- |
| before | **132,** 126, 118, **130,** 127, 121 | 115, 109, 109, **130,** 112, 107 |
| after | 108 to 111 in six | 107 to 111 in six |

## One pool for running reads

A read of the backlog queued for a slot, then for each wave's blocks, and took permits for its results from a third pool. Now one queue holds all that memory, 3/32 of the node's, and a slot is a part of it.
A read that has its slot grows without waiting, or runs a smaller wave, or replies with what it has. So nothing waits for the pool while it holds some.

| option | why not |
| --- | --- |
| Each slot has a fixed part, and never grows. | A read that is alone would have waves of a ninth of the pool. Not built. |
| One pool for results and for reads that wait for a miss permit. | A cold node's line would fill it, and every warm batch would stop after 64 lookups. Not built. |
| One queue for misses, with few misses as its light class. | Under a full budget of GETs there are always some, so cold tasks would get no turn. Not built. |

**What a test caught.** Eight cold reads that begin together have small waves, and each then passed for a wave with few misses. A wave's misses are now scaled by what it has deferred.

**One wave at a time was a cliff.** It was the rule once the ledger had nearly run out. In `failover` on 32 cores, every pause of over 60 ms that was left came in a second in which that rule held, and each time only for grants that were not filled.
Now reads share an eighth of the pool in a shortage. That is 1.2% of the memory, within the margin.
With the eighth, the kill paused tasks for 83 ms and the freeze for 58, in one run; one pause of 153 had a GET. Grants that are not filled no longer count as a shortage either.

Compactions had two queues by job, one before the other. One is gone.

**It saves no CPU.** Both builds ran at once on four busy cores, once each. The later one also has [the client's own prefetches](hot-task.md#the-client-prefetches-by-itself).

| | before | after |
| --- | --- | --- |
| `peak --scale 0.012` on a disk, payments a core-second | 10,717 | 10,771 |
| a third of `hot-task` on a disk, payments a second | 25,700 | 24,900 |
| its lookups received over asked; the same on tmpfs | 0.98; 1.01 | **1.02; 1.04** |

The extra lookups are not explained. Replies that stop short would do that, and so would a prefetch beside a stalled read that names the same keys.

## On a quiet machine

[One build with switches](alternatives/scheduler-switches.patch), on 32 quiet cores, guided by a stale profile. Up to eight cases ran at once, on cores of their own. **Each is one run.** No answer was wrong.

`overload-with-standbys` with a retention of 25 s, on tmpfs, for 20 s. A bare echo had a p99 of 3.5 to 4.3 ms, and 8.6 in the last row.

| | thousand payments a second | over one node's | light reads over 10 ms, % |
| --- | --- | --- | --- |
| **as it is;** one node | **53.8;** 75.4 | **71%** | **16;** 12 |
| reads of up to 256 lookups may be light, charged in full; one node | 54.0; 80.0 | 68% | 12; 14 |
| the same, charged a quarter | 52.1 | | 24 |
| the second row, with four slots | 56.3 | | 11 |
| the second row, and flushes yield | 50.6 | | 15 |
| the second row, and the backlog never yields | 66.3 | 83% | 93 |

**The two targets pull against each other.** A light read is on time only if its message is answered by itself and at once. The serving threads then wake 2,200 to 2,900 times a second on the one core, against 1,400 with one node.
Without the yields they wait, take several messages at once, and the rate rises by 23%. We kept the light reads.
In a trace on the busy machine the serving threads' waits of over 2 ms were for storage and flush threads (52%), each other (20%) and compactions (12%), and hardly for the backlog (2%).

**A wrong guess:** that a light task which is late once stays in the backlog, since each wait makes its next read too large to be light. Letting it out gained nothing that showed, and on the busy machine it lost in three runs of three.

`noisy_job` with 64 connections, on tmpfs. The quiet job's p99 in ms, with large segments queued in the backlog unless a row says otherwise:

| | gets | 4,096 gets a request | scans | writes |
| --- | --- | --- | --- | --- |
| segments on the serving threads, as they are | | | | 19.3 |
| | 2.8 | 22.3 | 3.1 | 12.7 |
| no delay for a repeated refusal | | | | 14.9 |
| **flushes yield** | | | | **5.7** |
| no turns | **2,005** | | | 35.6 |
| the flood's threads on the node's cores | 20.3 | 63, and 38 with four slots | | |

**A wrong guess:** that parsing segments was most of the wait beside writes. In a trace flushes had 44% of the node's cores, and the serving threads 12%. On the busy machine, with segments on the serving threads, yielding flushes took the p99 from 28 and 48 ms to 10.5.
So the work of a job yields while it has over half of the memory for unflushed segments, and the node has another job. A job that is alone is not slowed. **That rule itself was not timed,** only the switch, which made every flush yield.
Queueing segments was left out. It may be worth a third, but two tests of back-pressure rest on a segment being applied in one poll.
And a `cold-cache` run of that build stalled in its final check, with segments not applied for 180 s. The cause is not known. A scan that waits for a loan keeps its slot for a second, so they may have queued behind scans.

**Beside large requests it still misses.** Each is a protobuf message of 4,096 keys, which a serving thread decodes whole before it knows its cost. Our own clients send packed parts of about a hundred.

## A flood that kept segments out

A large partition's segments are refused if its commit would have no room even without callers. That sum took a filled loan off twice, as a promise and as measured, and left out waiting replies.
So reads of huge rows on the smallest node got 4 to 38 of another job's 80 segments refused, where the test allows 20. Both now count as the callers', and none was refused in eight runs on a busy machine.

## What it did not replace

None of these was built. The design had flushes and compactions run as slices on the serving threads, and one reservation for each slice.

| stays | why |
| --- | --- |
| `rpc/turns` | It shares the reading and parsing of requests among jobs, which comes before any queue by task. It uses the same order. [Without it](#on-a-quiet-machine), a flood of gets takes another job's p99 from 2.8 ms to 2 s. |
| `node/read/miss_limiter` | Only its pools for misses are left. A miss holds its memory for a GET, a hundred times as long as a disk read, so in the one pool cold tasks would keep out warm ones. When cold reads got into the pool for few misses, a read with one miss took over two GETs' time. |
| `tree/resources/read_memory` | A read [cannot know the size of its rows](read-memory.md) until it meets them, so it cannot reserve them beforehand. |
| `rpc/quota` | It counts every kind of waiting request and reply by token, before the node sees one. The scheduler sees only reads, by job. It was not measured by itself. |
| write stalls | They bound what flushes rewrite at the cap. With due compactions they are seldom reached. They were not measured by themselves. |
| the delay of a repeated refusal | Without it, another job's p99 beside writes was 34 ms against 14 on the busy machine, and 15 against 13 on the quiet one. |
| `tree/resources/compaction_pacer` | Classes rank work for a core. A [wave](waves.md) of 3 to 5 times the mean on idle cores would still fill the disk and the link, and operators set their limit there. |
| `tree/warm/fill_budget` | Its window measures the link, which no class does. Its lanes could be classes of one queue whose capacity varies. |

Flushes keep their own threads, since a sort and the building of a filter are not sliced, and would hold up light reads.

## Risks

- A wave of the backlog waits for as long as light reads hold three quarters of the lookups' memory.
- A read's cost ignores the size of its values. Loans bound the memory of large ones, but a get of a megabyte counts as light.
- Segments are parsed on the serving threads, whatever their size.
- A heavy task's batch keeps its worker's one thread for 3 to 6 ms, which no node can mend.
