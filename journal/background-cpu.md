# What a node spends beside reads

**Decision.** A flush no longer compares each key with an empty bound, and prefetches records in key order. That saves about 0.5 µs of 10 for each payment in `peak`.
**The aim of 5 µs is missed.** The other ideas below gained nothing, or only on tmpfs.

## Where the time goes

`peak --scale 0.05 --cache-on-tmpfs`, from `perf record` on a busy machine, in µs a payment, of 12.1 in that run:

| | µs | |
| --- | --- | --- |
| sleeping and waking | about 1.9 | 2,100 wake-ups a second |
| the disk cache's writes and deletes | 1.6 | nearly all the kernel's pages, on tmpfs |
| lz4 | 1.2 | |
| requests to storage, and a standby's updates | about 3 | no function has 0.1: it is cold code, for 120 requests a second |
| sorting and merging | about 1.7 | half of the flush's sort was repeated for the row cache |
| filters | 0.4 | |
| `memcmp` in flushes | 0.6 | |

The last was a surprise. An empty slice may point at no page, and on this processor a masked AVX-512 load from there is very slow. Without those comparisons and with
prefetching, flushes fell from 2.43 to 1.94 µs, side by side.

## Not kept

| what | result |
| --- | --- |
| one thread for flushes, one for compactions, and storage on the same two threads as the node's other tasks | A third fewer wake-ups, and 9.14 µs against 9.15. |
| writing a new file over a deleted one, in the disk cache | In a program of its own, 0.25 ms a MB against 0.56 on tmpfs, and 0.47 against 0.47 on a disk. Only the benchmark would gain. |

**Wrong guess:** that Tokio's idle workers were the cost of handing work on. It seems to be the cold caches after any sleep, whichever thread wakes.

What is left goes by the number of flushes, and `peak` flushes twelve times as often as the default. Not built: sending a small SST to the standby with its manifest,
and committing a compaction with the next flush. Each would save about one request in four.

**With [the memory bound](memory-bound.md)** the same scenario, whose nodes then have 128 MiB and too little for their filters, spends 12 to 15 µs. About 2 are the thread that measures memory. Much of the rest comes of the
shortage: partitions are flushed early, and most rows [spill](fast-writers.md).
