# Can a new cache halve what a payment costs the worker?

**No. It saves about 10% in `peak`, 8% in `spread` and 2% in `bench shapes`, and has 700 more lines.** The aim was half the CPU, with no more code.

**The decision.** A span is one allocation, with its bounds and slots first. Answers point into the cache and copy no row. A key is hashed once, and the cache is under the owner's lock.

## Where the time went

`peak` with `perf record -g` on the workers' threads, in µs a payment. The profiler adds about 30%, much of it in the kernel, so the last row is the true cost.
The floor is [the bare prototype](read-engine.md#the-distance-to-the-prototype), profiled on the same machine half an hour later. The parts are rounded sums of call trees.

| | before | after | floor |
| --- | --- | --- | --- |
| the kernel: two wake-ups and a send for each tick, commits, page faults | 8.0 | 7.4 | 4.8 |
| the cache, the overlay and the filter, with their copies and allocations | 8 | 5.5 | 1.4 |
| the read's own steps, hedging, frames and the connection | 4 | 3.5 | 0.2 |
| Tokio's scheduler and timers | 2.5 | 2 | |
| the job and the benchmark's bookkeeping | 3 | 3 | 1.0 |
| commits, the log's client and segments | 2 | 2 | |
| all | 27.7 | 23.4 | 7.5 |
| **without the profiler** | **20.1** | **18.1** | **6.1** |

With a tick of 40 ms the old worker took 11.8 µs, so about half of the cost comes with each tick.

After a sleep of 4 ms, a load that misses the processor's caches takes 450 ns here, or 300 on a huge page. Overlapped with others it takes 50 ns, and each further line of the page 10 to 20.

## The design

| question | chosen | why not the other |
| --- | --- | --- |
| How does a hit reach the job? | The batch holds a count on the span's allocation, and each row's place in it. | A copy touched each row three times: in the cache, in the batch, and there again after the round trip. |
| What if the job writes while it holds an answer? | Writes reach the cache at the next read, when the batch has been cleared. A span that is still shared is copied first. | Writing at once finds the lines warm, but would copy every span that was just read. |
| When does an answer copy all the same? | If the entry is under 256 bytes, or the read can return under half of its rows. | A write could then copy far more than sharing saved. |
| Who evicts? | Whoever unlocks a task. The hand skips a task that is locked, which evicts when it is unlocked. | With a lock for each store, every key took two atomic operations, and each waited for the stores before it. |
| Which tables? | `hashbrown`, as before. | A set-associative cache with rows inline was not built. The prototype's rows have one size, and a lookup here already had only two dependent misses. |
| A ring of bytes for the overlay? | Not built. | The log takes owned buffers, so a ring would be copied at each commit. Sealing and joining batches cost under 1 µs together. |

## What each change gained

CPU time of the workers' threads, in µs a payment. Each row's builds ran at once with one seed and the same nodes, with thin LTO, at scale 0.02 or 0.027 on tmpfs.
**The load average was 65 to 180 on 32 cores,** so compare only within a row, and take under 1 µs as unproved. No answer was wrong.

| | before | the cache | and a filter that is prefetched, senders that stay asleep, a lent read buffer | and fewer instructions |
| --- | --- | --- | --- | --- |
| `peak` | 21.2 | 19.0 | | |
| | 21.5 | 20.6 | 19.6 | |
| | 19.5 | | 17.5 | |
| | 22.2 | | 20.9 | 20.8 |
| | 20.1 | | | 18.1 |
| `spread`, 6 nodes | 21.2 | | | 19.6 |
| `peak`, far behind for lack of CPU | 13.6 | 13.0 | | |
| | 17.4 | | 16.2 | |

In the profiles, prefetching the filter saved 0.4 µs, the read buffer 0.3, and not copying a batch when it is sealed 0.1. Leaving senders asleep saved nothing that shows.
Reads that need a node stayed at 0.72 to 0.76 a payment, and were never more than before. A worker's resident size stayed at 33 to 36 MB.

`bench shapes --scale 0.15`, one pair each, without the last column's change. The share of reads that needed a node was the same.

| the workers' CPU, after over before | |
| --- | --- |
| `delete-sweep`, `long-queue`, `latest-rows` | 0.89, 0.95, 0.97 |
| `queue-head`, `large-values`, `across-entities` | 1.00, 1.01, 1.03 |
| four fresh draws | 1.02, 0.91, 0.98, 0.98 |

Neither a profile-guided build nor a quiet machine was measured. Apart from all this, the benchmark now makes its values without 22 calls of `memcpy` a payment. That was not timed, and is no gain for users.

## What failed

- **Prefetching for all tasks of a tick together,** in four steps before the first read. It took 0.44 µs, and the reads lost 0.3.
- **Probing the files' filters in one pass, with plain loads.** That took 1.2 µs, where a pass to prefetch and one to probe take 0.8.
- **Wrong guess: that the rows' bytes were the cost.** The prototype touches the same rows in a fifth of the time.

## What stops us

Under Callgrind a payment still takes about 23,000 instructions, of which the benchmark's own are nearly a third. A tick passes through 3,000 to 4,000 cache lines of code,
in about 400 functions. No file of ours has 4% of the samples. The kernel, Tokio, the job and the log's client together take over half of them, so **a client that cost nothing would barely halve it.**

| what is left | µs, at most | its price |
| --- | --- | --- |
| blocking reads, without Tokio | 2.2, as measured earlier | a second read path |
| the client's own arena on huge pages | 0.6; 1.7 for a job whose allocator has none | an allocator in `unsafe` code |
| a filter with one probe, once all files that it has listed have expired | 0.7 | only after the task has run for a whole retention |
| the failure detector's timer set by the read itself | 0.2, an estimate | it would then depend on the caller's runtime |

The second row's figures are from jemalloc's settings: 21.1 µs as it is, 20.4 if it never gives pages back, and 22.1 if it then has no huge pages.
