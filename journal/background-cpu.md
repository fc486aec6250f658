# What a node spends beside reads

**Decision.** A flush merges the small runs that are due with it, and runs on the thread that makes its requests. Blocks that no other row falls into are
copied as they are packed. That took about a fifth off what a node spends beside reads in `peak`. **The aim of 5 µs a payment is missed:**
[the second pass](#the-second-pass) has what is left. The sections before it are the first, which saved 0.5 µs.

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

## The second pass

`peak --scale 0.05 --cache-on-tmpfs` with twice the nodes' memory, on a virtual machine of 8 cores. Compared builds ran at once. Figures are the kernel's count for each
thread, in µs a payment, without the threads that serve or measure memory. The host's other load moves all of them by a tenth, so only those of one row compare.

| change | before | after | |
| --- | --- | --- | --- |
| a flush merges what is due; lz4 accelerated; filters built without a sort; blocks copied | 10.8 | 9.3 | Over 155 s. PUTs fell by a sixth, and write amplification from 2.54 to 2.40. In two runs of 40 s the gain was 0.4 and none: a few large compactions decide those. |
| storage threads that are event loops | 9.3 | 8.8 | A fifth fewer wake-ups. |
| one arena in jemalloc for two | 7.8 | 7.6 | A quarter of the page faults. |

- **Merging at the flush.** One flush in five makes a compaction due. Its rows were then packed, uploaded, downloaded and written to two disks, only to be read back at once.
  A flush now takes those runs itself, if they are in the disk cache and come to 8 MiB at most. It does not while an operator limits compactions.
- **lz4** with an acceleration of 4 takes 0.65 ns a byte where it took 1.13, on values that are half random, for 0.5% more space. On JSON it takes 1.24 for 1.56, for 13% more.
  So one block in 64 is packed both ways, and an SST is accelerated unless that loses a 24th.
- **Filters.** Ours sorts its hashes only after a seed has failed, and has segments half as long as the paper's. With the paper's, some counts of hashes fail under nearly every seed.
- **Event loops.** A small flush went from the node's threads to the flush pool, to storage's and back, twice. Each of Tokio's workers wakes another when it finds work, and all are cold.

| not kept | result |
| --- | --- |
| one Tokio runtime of four workers for the node's tasks, flushes and storage | 9.3 against 9.1 |
| the three runtimes, with one worker each | 9.1 against 9.1 |
| all three on one thread | 8.1 against 9.4, but a large node needs more than a core for them. The event loops are the part of it that scales. |
| the program's code on huge pages, copied at the start | Worse, by 7% for serving threads and 22% for workers. Processes no longer shared it. |
| 10 run slots for 8 | In a model, a tenth less writing and one more run for each read. Not built. |
| a small SST sent to the standby with its manifest | It would spare a GET, and pay for traffic between zones, which is dearer from 20 kB on. Not built. |

**Wrong guess:** that most flushes are compacted at once, so that merging would save a third of all requests.

What is left, from one profile at scale 0.1, of about 9:

| | µs | |
| --- | --- | --- |
| requests, manifests and standbys | 3.0 | 160 requests a second, at about 0.9 ms each with all that waits for them. No function has 0.03. The prototype has none of this. |
| the disk cache | 1.5 | The kernel's pages, for two replicas. It is 1.3 on ext4. |
| lz4, both ways | 1.0 | |
| sorting, merging, blocks, filters and checksums | 2.2 | |
| wake-ups and page faults | 1.3 | |

The first row goes by the flush, so with the default `--flush-age` it is a twelfth. An S3 client of our own might save 0.7 of it.
