# What a payment costs a node

**The problem.** The peak fits 32 cores only if nodes and workers together spend about 45 µs on a
payment. At the baseline, nodes alone spent 53 µs with their disk caches on tmpfs, and 95 µs on a
real disk. The first pass found no large gain. The second found one, in
[which thread answers](serving-threads.md).

**Later** [one engine](read-engine.md) replaced the read path that this entry tunes.

## Where the time goes

`peak` at scale 0.1 on tmpfs, 8 cores of a busy machine, at the baseline. Microseconds a payment, from
`perf record` on the nodes:

| | µs | | µs |
| --- | --- | --- | --- |
| reading blocks, in the kernel | 5.9 | index | 2.0 |
| checksum and lz4 | 4.0 | block cache | 1.6 |
| filters | 3.3 | the rest of serving | 9.4 |
| waking threads | 3.3 | compactions | 4.0 |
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

It was better in four pairs of six, by less than the runs differ among themselves. In one run it held only 59%
of the rate, and we do not know why; a slow device may hold up a thread that submits to it. Its 16 threads
cost a quarter of a gigabyte more on each node. And one large read could no longer spread over threads, which
`deep` needs. So it stays out. **Later** the same idea [won, with fewer threads](serving-threads.md).

**Wrong guess.** We expected 95 µs to become 55.

## The second pass

With call stacks, on tmpfs at scale 0.1, a node's time was 45% reading, 35% gRPC, sockets and sleeping,
and 15% flushes and compactions. A worker's was half transport. No function had more than 5%.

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
- Compressing the task's cache. It misses 37% of profiles and 44% of ranges, where a perfect policy of the
  same size would miss about 35% and 44%. Twice the entries would save 6 points, which by our estimate about
  pays for the codec. **Later** it was built, and [saved 2%](client-cache.md#compressed-spans).

**Wrong guess.** We expected that compacting more would pay, since a disk read costs as much as compacting
a few kilobytes.

## The third pass

The profile was flat again, so we looked for steps to do without. Each row is one pair, side by side with the same
seed, in microseconds a payment. Write amplification differs by chance between such runs, and each unit of it is about 3 µs.

| what | nodes, before and after | workers | where |
| --- | --- | --- | --- |
| The tasks' caches get 1,300 MB in place of 600 | 44.1, 40.7 | 29.2, 29.5 | tmpfs, scale 0.07 |
| Tasks of one primary are seated on one worker, so that they share its messages | 40.7, 35.2 | 29.5, 26.6 | the same |
| The same two, on cores that are all busy | 30.2, 28.9 | 22.2, 23.0 | tmpfs, scale 0.25 on 8 cores |
| Filters are probed in stages, and a file's descriptor is at hand | 37.1, 35.9; 37.3, 37.9 | 27.0, 27.1 | tmpfs, scale 0.1 |
| [Replies leave together](transport.md#replies-that-leave-together) | 45.1, 45.4; 49.7, 45.8; 49.3, 49.4; 47.1, 46.3 | 22.6, 20.8; 24.7, 22.6; 25.5, 23.6; 24.2, 22.3 | real disk, scale 0.033 |

- **The first two are the job's settings, not the store's code.** Beside a disk, a node's caches hit 2 to 5% of the
  time, since the tasks have taken what is hot. So memory belongs with the tasks, and `peak` had left a fifth of what its
  rules allow unused. Seating needs an assignor that asks `Client::locate`, as a rack-aware one asks for racks. A
  message and its reply cost about 125 µs where a core has to wake for them, and little where none sleeps.
- **A page now loads at once the runs that it is likely to need**, where it took one, one, two and two. A prefix
  that a run of `n` rows lacks is taken to be rarer than one row in `n`. That reads 4% more blocks, and
  waits for the disk once in place of two or three times. Its gain was not measured apart.
- **Staged probes are not a measured gain.** The second pair had more compacting on the newer side.

**Not kept.**

| what | result |
| --- | --- |
| A tick of 6 ms, for 4 | 10% less CPU, and RocksDB would gain too. But p99 is then 9 ms when all is well. |
| Compactions at `SCHED_IDLE`, and the checker at a low priority | p99 fell from 12 to 8 ms in one run, and not at all in the next. |
| A long time slice for background threads | nothing |
| 2 serving threads a node in place of 6, on busy cores | 27.7 µs against 27.4, and p99 25 ms against 22 |

**Not built.** A build guided by a profile, since no `llvm-profdata` of the compiler's version could be had here. With code
that is cold at each wake-up, it is the likeliest next gain.

**Wrong guess.** That a filter's probe waited for the chain of pointers before it. With the chains overlapped
it still takes 44 ns for each line of memory. We now suspect the page tables of a virtual machine, and have no
counters to show it.

## At full scale

Before the third pass's last changes, the full rate fell behind at 1.43 million updates a second with a tenth
of the machine idle. Large reads were queueing on the threads that also answer probes, so primaries passed for
dead, and standbys that were behind read from storage.
[Both are fixed](reclaiming.md#what-else-was-in-the-way), and no more than 1,024 lookups are now shared out at
once. The rate then held.

At 60% of it, read p99 is 6 ms but for waves of compactions: 600 to 800 MB/s for three or four seconds, against a
mean near 200, with 17 cores in the nodes against 12. All trees were loaded together, so their large compactions
fall due together. In five minutes at half the rate the only large wave came in the warm-up. We tried to prove
the cause by holding compactions to their mean, but the limit was worked out from the preload, and never bit. **Not
built:** letting a large compaction wait for a flush or two while others run.
**Later** we [found no such waves](stalls.md#waves-of-compactions) at smaller scales.
