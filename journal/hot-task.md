# One task that is behind

**Later** [keeping-up](keeping-up.md) has the current figures, and what has changed since.

**Decision.** A client splits a large batch or prefetch into requests that are under way at once. A node runs each on its least busy thread, and keeps 192 reads at its disk.
A task that still waits for most of its time gives some requests to its standby. [The clients' page](../crates/client/README.md#large-reads) has the rules.

**The problem.** At three times the peak, nodes were half idle while the busiest tasks fell behind for good. A task had one request under way. The node ran that on one thread, in waves
of 64 and 256 lookups, with at most 48 disk reads at a time. Worker, node and disk each waited for the other two: in `hot-task` the worker was busy for a fifth to a third of the time.

## The result

| `hot-task`, payments a second | before | after | target |
| --- | --- | --- | --- |
| on a disk, 32 quiet cores, release builds, one run each | 45,700 | **79,300** | 70,000, which was twice an earlier run's 35,000 |
| on tmpfs, a third of the state, four nearly quiet cores, no LTO, one run each | 143,100 | **203,500** | 156,000, which was twice an earlier run's 78,000 |
| the same with nodes 1 ms away, through a proxy on those cores | 106,900 | **184,400** | no less |

**That is 1.7, 1.4 and 1.7 times, and not twice.** The figures pass the targets only because the host was faster than in those earlier runs. Distance still costs 9%, where it cost 25.

On tmpfs the worker is now busy for 85% of the time, at 4.2 µs a payment, so its core allows 240,000. Without prefetches it takes 3.0. Twice the old rate needs a cheaper way to announce.

On the disk the task now waits for the disk for 78% of its time. It makes about one disk read a payment, and the disk gives about 80,000 a second. So more needs fewer reads, or a disk for each node.

## Each lever

A third of `hot-task`'s state, for 10 s, on four cores. One build with switches, without LTO. The runs were made in turn, once each. During those on the disk, other programs took up to half of the cores.

| | on a disk | on tmpfs |
| --- | --- | --- |
| nothing | 45,400 | 143,100 |
| the job announces its next two batches | 59,800 | 209,700 |
| the client splits a batch | 57,500 | 133,400 |
| that, and the node spreads the parts over its threads | 59,500 | 175,100 |
| that, 192 disk reads, and the standby | 57,500 | |
| **all** | **75,900** | **203,500** |

On tmpfs, splitting pays only if the node has threads for the parts, and announcing alone is as good as all.
Splitting gives a batch about 190 disk reads at once in place of 48, and announcing keeps the disk busy while the worker computes. Both nodes share one disk here, so the standby cannot help.
In virtual time, with a queue for each node, a batch that takes one node 20 ms takes both under 15.

**In Java,** which split its batches before too. One partition of 1.5 million rows on a disk, random gets, the old client and nodes beside the new ones:

| gets a second | batches of 16 | 512 | 4,096 | 40,960 | a prefetch of 4,096 |
| --- | --- | --- | --- | --- | --- |
| before | 18,900 | 45,700 | 32,700 | 38,000 | 31,000 |
| after | 18,800 | 49,900 | 79,000 | 64,500 | 88,000 |

The two competed for the disk, which favours the deeper queue.

## What the cap of 96 cost

Twelve callers on three threads read batches of 48 blocks through the disk cache, for 1.5 s. Other programs used the same virtual disk. Thousands of reads a second, in two runs:

| the cap | 48 | 96 | 96, each permit returned as its read ends | 192 | 256 | 384 |
| --- | --- | --- | --- | --- | --- | --- |
| alone | 62, 60 | 72, 64 | | 75, 69 | | 82, 78 |
| beside a writer | | 45, 52 | 50, 54 | **58, 67** | 58, 57 | 71, 72 |
| that writer's MB a second | | 342, 457 | 350, 434 | 339, 276 | 291, 323 | 243, 228 |

So 96 cost 6% of the reads, and 22% beside writes. 384 gives more, but is over the device's queue of 256, where [writes once starved](overloaded-disk.md). A local NVMe disk was not measured.

## What it costs

- **An ordinary job pays nothing that we could measure.** `peak --scale 0.02`, both builds at once: 23,000 and 22,800 payments a core-second on tmpfs, and 18,100 for both on a disk. `failover` gave 0.5 to 3% more in four pairs.
  Twelve fresh draws of `shapes` gave 0.94 to 1.15 times the records a core-second, and 0.99 in the median. Of the three that were overloaded, one committed 39% more, and the others 3 and 10% less.
- **A worker that is behind pays more.** It took 6.3 µs a payment with whole batches, 7.2 with split ones, and 9.3 with announced ones. Split answers wait in a table, and an announced query is looked up twice.
  No function has over a twentieth of that profile, but for copies. So the client prefetches only while one task of a thread is behind.
- **The standby may be in another zone.** So it gets reads only from a task that has had some under way for most of the time, while its primary takes over 5 ms. Under overload of all nodes it changed nothing: 55,500 payments a second with it, and 56,300 without.
- **A flood gains nothing.** Beside gets, batches and scans over 1 and 64 connections, `noisy_job`'s quiet job had a p99 of 6.0 to 9.1 ms, and 6.4 to 9.9 before. Its flood sends no packed reads, so those stay on their connections' threads.

## The client prefetches by itself

The rule for announcing was in the benchmark, so a user's job did not get it. And to prefetch beside a stalled read, a job had to drop that and look all its keys up again.
A job now gives its task a `Backlog` once. The client asks that for the next reads when the task is its thread's only one behind, and beside a read that stalls.

| option | why not |
| --- | --- |
| No word from the job at all. | No client knows the keys of records that it has not seen. A job that gives all its polled records in one batch needs nothing, but its work and the node's do not overlap. |
| A callback with each read. | `read_all`, `get` and `read` would each need a second form. |
| "Alone" for each client, and not each thread. | Two hot tasks on two threads would both wait. |

A third of `hot-task` on tmpfs gave 27,500 and 27,400 payments a second before and after, both at once on four overloaded cores. That shows only that the rule survived the move.
In the full `rebalance`, all moved tasks stalled on their first batch and prefetched a second, and move p99 was 3.0 and 3.2 s. So a first batch that is full now has no prefetch beside it. That was not timed.

Kafka Streams and Flink need no such rule. They prefetch for all polled records, and the Java client has the same splitting and overflow.

**On 48 machines** with 2,000 tasks and more load than they could take, standbys seemed to get only 2% of the lookups. That was a count of requests over a count of lookups: they got 27% of the requests.
Nodes served 20,000 to 55,000 lookups a second, as their hosts took more or less of them. The median one made 50,700 disk reads a second, of the 55,000 to 60,000 that a sound disk gave. So the rule was left as it is.

## Not built

| option | why not |
| --- | --- |
| Several connections for one worker and node | Each client would need it, and old clients would gain nothing. |
| The node splits a large read | Its answer would still come as one, and the standby could take no part. |
| A read that begins before the last batch's writes, and repeats only the queries that those touch | It would save most of the second lookup, about 1.5 µs by the profile. It needs a new call, which jobs that announce would not use. |

**A wrong guess.** That batches wasted the cap, since each keeps its 48 permits until its slowest read ends. Returning them one by one gained 2 to 10%, and would let a disk that hangs on some reads keep 48 buffers for each permit.
