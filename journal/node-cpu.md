# What a payment costs a node

**The problem.** The peak fits 32 cores only if nodes and workers together spend about 45 µs on a
payment. At the baseline, nodes alone spent 53 µs with their disk caches on tmpfs, and 95 µs on a
real disk. The first pass found no large gain. The second found one, in
[which thread answers](serving-threads.md).

## Where the time goes

`peak` at scale 0.1 on tmpfs, 8 cores of a busy machine, at the baseline. Microseconds a payment, from
`perf record` on the nodes:

| | µs | | µs |
| --- | --- | --- | --- |
| reading blocks, in the kernel | 5.9 | index | 2.0 |
| checksum and lz4 | 4.0 | block cache | 1.6 |
| filters | 3.3 | the rest of serving | 9.4 |
| waking threads | 3.3 | merges | 4.0 |
| allocating and copying | 4.8 | flushes | 1.8 |
| gRPC and the network | 3.4 | uploads, downloads and disk writes | 3.3 |

Serving reads is four fifths of it. A payment read 1.2 to 2.1 blocks from the disk cache, and the
block cache hit one time in ten: the tasks' own caches have already taken what is hot.

**Wrong guess.** We expected compaction to be the cost, as it is in most LSM trees. It is a tenth.

## Kept

Each of these is plainly less work. Together they halved the profile's share for the codec (5.9 to
2.9 µs) and for filters (4.7 to 2.3 µs) in one pair of runs. The total did not move in that pair
(55.7 and 56.2 µs), but the new build lacked LTO, which alone is worth about a quarter. So their
sum is **not measured** by itself; [the comparison with the baseline](../docs/performance.md) includes it.

- **liblz4 in place of lz4_flex.** The format is the same. For a block of 4 KiB, the best of 15 passes
  ([the program](alternatives/codecs)):

  | | padded rows: size, pack, unpack | JSON rows: size, pack, unpack |
  | --- | --- | --- |
  | lz4_flex | 0.56, 3.3 µs, 1.23 µs | 0.39, 5.4 µs, 1.71 µs |
  | liblz4 | 0.56, 2.8 µs, 0.53 µs | 0.40, 6.1 µs, 1.44 µs |
  | zstd 1 | 0.54, 9.8 µs, 1.30 µs | 0.22, 17.3 µs, 6.98 µs |

  The benchmark's padding flatters liblz4: on JSON it unpacks a sixth faster, and packs a little
  slower. zstd would nearly halve the bytes stored for JSON, at five times the time to unpack.
- **A block ends at half its size** once it has 12 rows and a prefix ends. Metadata rose from 2.48 to
  2.59 bytes a row.
- **One block in eight from disk enters the memory cache.** A hot one soon has its turn.
- **A read probes the filters of all runs in one loop,** so that their cache misses overlap.

## Not kept at first: a thread for each connection

On a real disk, a quarter of the nodes' samples were the thread that drives io_uring, and another
seventh the serving threads' waking and sleeping. So we gave each connection one thread, with its own
ring: [the patch](alternatives/thread-per-connection.patch). Three alternate runs of 12 s on an idle
32-core machine, whose host was not idle:

| nodes' µs a payment | shared threads | a thread for each connection |
| --- | --- | --- |
| scale 0.05, real disk | 135, 119, 95 | 104, **212**, 83 |
| scale 0.2, tmpfs | 74, 68, 47 | 68, 69, 45 |
| resident memory at 0.05, MiB | 1,149 to 1,160 | 1,595 to 1,832 |

It was better in four pairs of six, by less than the runs differ among themselves. In one run it held
only 59% of the rate, and we do not know why; a slow device may hold up a thread that submits to it.
Its 16 threads cost a quarter of a gigabyte more on each node. And one large read could no longer
spread over threads, which `deep` needs. So it stays out.

**Wrong guess.** We expected 95 µs to become 55.

## The second pass

With call stacks, on tmpfs at scale 0.1, a node's time was 45% reading, 35% gRPC, sockets and sleeping,
and 15% flushes and merges. A worker's was half transport. No function had more than 5%.

**Kept.** Side by side with the version before, the first three together took a node from 45.7 to
44.3 µs and a worker from 29.2 to 28.9. Such pairs differ by 4% by chance, so this is **not a measured gain**.
They are kept as plainly less work.

- A page is packed once, in the tree, and read in place by the client. Before, each row was a message
  with two shared buffers, on both sides.
- The filters are probed for all the keys of a request in one loop, and a key that they rule out never
  gets a future.
- An index keeps four bytes of each group's first key beside it, for 0.02 bytes a row.
- No timer is set for a request that is answered at once, and a bit shows that a block was never cached.

**Not kept.**

| what | µs a payment, with and without | why not |
| --- | --- | --- |
| 4 runs for a store that has ranges, in place of 8; real disk | nodes 61 / 53, 75 / 54 | Write amplification rose from 3 to 5.7, and cost more than the blocks that ranges no longer read |
| The program's code on huge pages; tmpfs | nodes 46.2 / 44.3, workers 27.4 / 28.9 | no gain in the sum |

**Not built.**

- Reading from the standby when that lets a worker's tasks share a message, and holding a reply for the
  others of its message. Both save messages only while a cluster has about as few nodes as a worker has
  tasks, as the benchmark's has and Tallyfold's would not.
- Compressing the task's cache. It misses 37% of profiles and 44% of ranges, where a perfect policy of
  the same size would miss about 35% and 44%. Twice the entries would save 6 points, which by our
  estimate about pays for the codec.

**Wrong guess.** We expected that merging more would pay, since a disk read costs as much as merging
a few kilobytes.
