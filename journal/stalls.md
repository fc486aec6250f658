# What stalls one very busy task

**The problem.** In `deep`, reads wait 50 to 80 ms every so often, and so p99 misses 10 ms even while the
task keeps up. [We had put that down to the disk](overloaded-disk.md), since we had not seen it on tmpfs.

All runs here are `deep` with a tenth of its state (3.3 GB, 500 MB in the node, 100 MB in the task) at its
whole rate, on a real disk and 6 cores. The rest of the machine was busy with builds. Each figure is one run.

## How we found the causes

We traced the device and the scheduler under load:

```
perf record -a -e block:block_rq_issue -e block:block_rq_complete -- sleep 20
perf record -C 0-5 -e block:block_rq_issue -e sched:sched_switch -e cpu-clock/freq=499/ -- sleep 30
```

- **It is not the disk.** Of 692,000 reads, the slowest took the device 8.6 ms. And in seconds with a p99 of
  80 ms, reads went on without a gap of more than 20 ms.
- **The long stalls are aborts.** One transaction in 200 aborts, and runs again. Here that is 3,367
  payments, while new ones fall due. Two runs with one seed, and different builds, each had 6 aborts, and
  their slow seconds were the same ones. An abort comes every 20 s and delays reads for 0.1 to 0.2 s. That is
  up to one read in 100, so aborts alone bring p99 to its limit. A task at a real rate has a fortieth as much to run again.
- **A read cleared away dead files.** In one gap of 20 ms, the serving thread was taking blocks out of the
  cache. It had been the last to hold the files that a compaction replaced. That work grows with the run.
- **Gaps of 8 to 10 ms** came as the kernel zeroed a huge page that the virtual machine had never touched.

## Dead files

| option | |
| --- | --- |
| leave their blocks for the cache to evict | No work, but dead blocks that were hot push out live ones for a while. Not built. |
| drop each tree's old version on another thread | A read may still be the last to hold it. Not built. |
| **hand the blocks to a janitor on the flush threads** | Chosen. A file's drop then costs one message. |

A test holds the order: the blocks are still there when the reader has let go, and gone soon after. One stall in 30 s
is too rare to show in p99, and **we measured no gain**.

## Reading ahead

The task reads a batch, waits, and processes it. [alternatives/read-ahead.patch](alternatives/read-ahead.patch) has it
prefetch the next batch first, in a rerun too. A first version left reruns out.

| | p50, ms | p99, ms | the worker's cores | aborts |
| --- | --- | --- | --- | --- |
| 30 s, in turn | 6.4 | 33 | 0.30 | 1 |
| 30 s, the first version, another seed | 4.5 | 43 | 0.36 | 4 |
| 60 s, in turn | 6.6 | 60 | 0.33 | 6 |
| 60 s, reading ahead, the same seed | 5.8 | 62 | 0.43 | 6 |

**Not kept.** A rerun is bound by the worker's one thread, and prefetching adds to that thread's work.

## Waves of compactions

At full scale, compactions write 3.7 times their mean for about 5 s, some 20 s after the load starts. [We blamed](node-cpu.md#at-full-scale)
the schedule, which is the same for every tree, and meant to make large compactions take turns. First we looked for the waves where a
fix could be tried: `peak --cache-on-tmpfs --series FILE`, with `compacted_bytes` summed over 5 s.

| | the most, over the mean |
| --- | --- |
| full scale on separate machines, two runs | 3.7, 3.8 |
| `--scale 0.15`, 100 s | 1.7 |
| `--scale 0.05 --tasks 60`, 300 s | 1.8 |

Trees do drift apart under load. The large wave seems to need the full scale's preload, which we did not prove.
So **nothing was built**: it would have been a second limit on compactions, tuned to the start of one benchmark.
**Later** compactions came to be [paced by their backlog](pacing.md).

## Wrong guesses

- That deleted files were being discarded on the device, which mounts with `discard`. No discard took over 3 ms.
- That a wake-up was lost, since the stalls were near the 50 ms after which a waiting read is polled again.
- That overlapping the node's work with the worker's would halve a rerun.
