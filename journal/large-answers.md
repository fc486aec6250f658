# Large answers, and what is left of a payment's cost

**The decision.** A node sends a large value from the block that it was unpacked into, and reads no more large rows than a reply has room for.
With values of 40 KB, a busy job does 1.09 to 1.16 times the work for each core, and one that is behind 1.41 to 1.53 times.
**A light load gains 2%, and the payments job nothing. Its targets stay missed.**

## The problem

The [worst draw](third-speed-levers.md#against-rocksdb-on-a-real-disk) of `shapes` did 0.44 times RocksDB's work for each core, where the target is 0.8. It reads values of 40 KB.

- A node copied such a value four or five times between its block and the socket, and reallocated a long answer as it grew.
- A request for many of them read and unpacked up to 4 MiB, and dropped all but the 1 MiB that a reply takes. The client asked for the rest again.
  So a row cost most just when a job was behind.

## The two changes

1. **Answers are a rope** (`protocol/rope`): reused buffers for small rows, and shared blocks for large ones, sent in a vectored write. A value is shared only
   if it is seven eighths of its block, so little memory is kept that nothing counts. gRPC still needs one copy.
2. **A get reserves its room in the reply before it reads a large block from the disk.** The index has only the packed size, so it reserves twice that.
   Rows that do not compress then fill half a reply. A request's first query is always read. So is a block from object storage, which enters the block cache.

## What each gained

`bench shapes --seed 1247111477 --only 4 --scale S --rate R`, on ext4 on a virtual disk, with thin LTO. The three builds ran at once, on 32 virtual cores
that other work shared, at a load average of 20 to 100. So compare only within a row. No answer was wrong. RocksDB was not run again.

| scale, rate, seconds | records a core-second: before | with the rope | and with reserving | the rope's gain | reserving's gain |
| --- | --- | --- | --- | --- | --- |
| 0.5, 3,000, 15 | 5,240 | 5,279 | 5,330 | 1.01 | 1.01 |
| 0.25, 30,000, 8 | 19,101 | 21,637 | 21,750 | 1.13 | 1.01 |
| | 21,774 | 24,112 | 23,763 | 1.11 | 0.99 |
| | 17,639 | 19,713 | 20,481 | 1.12 | 1.04 |
| 0.5, 150,000, 4: all fall behind | 14,538 | 15,528 | 22,215 | 1.07 | 1.43 |
| | 15,366 | 15,451 | 21,948 | 1.01 | 1.42 |
| | 17,180 | 18,477 | 24,175 | 1.08 | 1.31 |

At 30,000 the rope saves a fifth of the nodes' CPU, though no build was steady. While behind, the job did 30, 33 and 37 thousand records a second before, and 47, 51 and 55 after.
All rows are of the draw that the changes were made for.

| elsewhere, for each core-second | before | after both |
| --- | --- | --- |
| `peak --scale 0.03 --cache-on-tmpfs --seconds 25`, three new seeds | 18,529, 21,918, 19,916 | 18,582, 20,898, 19,860 |
| draw 7 at scale 0.25 and rate 500, which writes large values and hardly reads from a node | 452, 402, 409 | 456, 429, 396 |

In the pair of `peak` that lost 5%, the workers lost as much as the nodes, and their code hardly changed. We take that for chance.

## Not kept

Both are [patches](alternatives/README.md#patches).

**Leaving a buffer unzeroed that the disk is about to fill.** All zeroing in serving threads is 0.8% of the samples in the first row's run, and this would remove only a part.
That does not pay for more `unsafe`. It was not timed by itself.

**Fewer background threads on a small node.** On 32 cores a node has three pools of 16 threads and 5 for storage, even with 128 MiB. We tried 2 in each, in
`spread --scale 0.0417 --node-count 2 --cache-on-tmpfs --seconds 35`. That gives a node the load and memory that it has at scale 0.25. Three pairs, each at once:

| | as it is | 2 threads each |
| --- | --- | --- |
| the trees' mean budget, MB | 40.0, 39.5, 40.5 | 47.3, 48.2, 48.1 |
| write amplification | 2.47, 2.98, 2.59 | 3.16, 2.81, 2.57 |
| payments a core-second | 22,528, 20,687, 20,431 | 21,887, 21,242, 20,521 |

So the threads cost 8 MB, but no CPU that shows. Two rounds on a disk gained 1 and 3%, and one storage thread alone lost 2 and 1%. Those runs overloaded the disk, and reads waited for 20 s.

## The profile against the roofline

µs a payment, with thin LTO, one run each on the same busy machine. The totals of workers and nodes are the report's, and are divided by their shares of `perf`'s samples.
Those include the final scan, which overstates serving a little. The floor is that of [a bare prototype](packed-reads.md#what-is-left-and-the-roofline) with the messages of `peak` on tmpfs.

| | floor | `peak`, scale 0.03, tmpfs | `spread`, 0.0625 on 3 nodes, tmpfs | `spread`, 0.04 on 4 nodes, disk |
| --- | --- | --- | --- | --- |
| workers: the kernel + the rest | 5.8 | 8.1 + 15.1 | 6.4 + 15.6 | 7.7 + 16.2 |
| serving: the kernel + the rest | 6.6 | 7.6 + 11.8 | 7.6 + 13.5 | 19.5 + 18.1 |
| storage, flushes, compactions and timers | 2.8 | 7.8 | 12.3 | 11.2 |
| **all** | **15.2** | **50.4** | **55.4** | **72.7** |

With so few nodes, `spread` sends fewer messages than it does with 12.

## What stops us

Twice the work of `5876ec2e` needs about a quarter less CPU than now, which is 13 µs of these.

- **The profile is flat.** In `spread` on tmpfs, the largest function of ours is `locate`, with 1.3% of all samples. No other has over 0.7%. So it would take dozens of changes,
  each smaller than the 3 to 5% by which pairs of runs differ here.
- **The kernel's part alone is about the whole floor.** It comes with each tick, message and block, and the scenario fixes the tick and the memory.
- **On a disk the kernel takes 12 µs more in serving,** in a run whose nodes were also less busy. Switching and waking, and the virtual disk's doorbell, are a third of its samples.
  Registered buffers and files would spare pinning pages and finding files, about 1.5 µs by the profile. Not built.

## Wrong guesses

- **That copies were why the worst draw is slow.** At 3,000 records a second its largest costs are switching and waking, in the worker and in the node. Copies show only under load.
- **That more memory for the trees would lower write amplification.** The overloaded runs on a disk suggested it, with 2.7 for 3.1. On tmpfs a fifth more changed nothing that we could tell from chance.

## A test that can hang

`unread_reports_keep_a_node_within_its_memory::grpc` failed once on the busy machine. It never saw 1 MiB of requests wait, so it did not come to its check of memory.
With eight copies on one core, three had not ended after 40 s, both with these changes and without. The others passed in 16 s.

The node was right, and the test's wait was wrong. On one core the thread that makes a report may run before the serving thread first polls for it. A few such replies fill the window of HTTP/2,
and the node starts no further request: it showed 0 bytes waiting, and 1.7 MB of buffers for the unread ones. The test now adds streams until 1 MiB waits.
Our first guess, that `h2` had closed the connection for too many small frames, was wrong.
