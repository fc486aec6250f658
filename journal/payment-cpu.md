# Do fewer disk reads make a payment cheaper?

**Hardly.** The targets were 1.5 times the payments a core-second of 30b3ca48, and twice under Zipf 0.6. Families and [row counts](row-counts.md) more than halve the disk reads, and gain 3 to 9%, and 13 to 16%.

## The measurement

`peak --scale 0.025` on a real disk, for 40 s after 10, with thin LTO and no profile. Both builds ran at once with one seed, on four cores of a busy machine. That is half the scale of the target, so that both fit. No answer was wrong.

| µs a payment, nodes + workers | 30b3ca48 | now | times the payments |
| --- | --- | --- | --- |
| Zipf 0.99 | 35.4 + 18.1 | 32.1 + 19.5 | 1.04 |
| | 44.7 + 22.4 | 38.9 + 22.7 | 1.09 |
| | 32.6 + 17.5 | 30.1 + 18.6 | 1.03 |
| Zipf 0.6 | 62.3 + 22.5 | 51.0 + 23.4 | 1.14 |
| | 54.6 + 20.2 | 45.3 + 20.9 | 1.13 |
| | 57.2 + 19.8 | 45.7 + 20.9 | 1.16 |
| Zipf 0.99, the new build **with no disk at all** (tmpfs) | 38.1 + 19.8 | 25.1 + 20.3 | 1.28 |
| Zipf 0.6, the same, at scale 0.02 | 58.3 + 21.8 | 37.8 + 21.8 | 1.35 |

The last two rows are what stands in the way: even if a disk read cost no more than a copy, the targets would be missed. The disk was shared, and under Zipf 0.6 it was saturated:
read p99 was 2.4 to 3.9 s for 30b3ca48, and 0.7 to 0.8 s now. What fewer reads buy is room on the disk.

## Where the time goes

`perf`, 15 s of `peak --scale 0.02`, both builds at once. The new one had counts, but not the changes below. The machine has no hardware counters.

| µs a payment | 30b3ca48 | with a family |
| --- | --- | --- |
| disk reads | 1.5 | 0.7 |
| serving: the kernel | 14.9 | 12.3 |
| serving: the tree, lz4 and checksums | 6.0 | 4.8 |
| serving: all else. Tasks, timers, frames, the allocator, and inlined library code | 11.1 | 11.1 |
| the nodes' other threads | 10.7 | 11.4 |
| workers: the kernel | 7.5 | 7.6 |
| workers: all else | 14.8 | 15.9 |

**The cost follows messages.** A worker's tick has 13 payments. A serving thread wakes about twice for each, for the socket and for the disk, with a family as without. A quarter of that thread is three functions of the kernel,
in which a virtual machine switches tasks, wakes another core and rings the disk's doorbell. Of our own functions, the largest is the probe of the filters, with 2.5% of that thread. A worker has none over 2.5% either.
We traced each `memmove`, allocation, page fault and reading of the clock to its caller. None had over 0.6%.

## What was changed

Each is too small to show by itself. With the counts, they gave 2% on `spread`.

- **Setting `O_DIRECT` had cleared `O_NOATIME`** on the disk cache's files, since `F_SETFL` sets all flags. The profile showed `touch_atime`. That is little CPU, but such an update can wait for the file system's journal.
- **A family's get probed no filter in the batch's first stage,** since its filter of keys is not loaded. It prefetched the wrong run's index, and hashed its prefix for each run.
- **A family's expiry read the key of every row,** in the owner's cache too, where the slot has the time and the key is another cache line. Now only a row older than the shortest retention is asked for its tag.

## What was not

| what | the most that it could save, by the profile |
| --- | --- |
| Registered files and buffers for io_uring | 3% of a serving thread, for more `unsafe` |
| One timer for the disk's watchdog, and not one for each request | 1.3% of it |
| lz4 without clearing its table for each block | 5% of a compaction, for `unsafe` |
| A family's keys without a copy to take their tags out | 1% of a worker |

1.5 times needs 20 of 60 µs to go, while the kernel keeps 20. So all of our own code would have to take half its time, or a message must carry more payments. A longer tick does that, and so do busier workers.
