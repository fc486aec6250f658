# Pacing background work

**Decision.** A node's compactions write at three times its recent flushes, or faster if one of them would otherwise end after its tree is out of run slots.
Jobs take turns. Flushes and compactions offer their core to other threads between slices. **The effect on read latency at full scale is not measured yet.**

**Later** [the rate, the deadline and the yields changed](waves.md).

## The problem

Slow seconds coincided with [waves of compactions](stalls.md#waves-of-compactions) at 3.7 times the mean. Each compaction ran as fast as its thread could.

## The rate

| option | |
| --- | --- |
| a fixed limit | It must be tuned for each load, and one that is too low is never caught up. |
| each compaction at a multiple of its own tree's flushes | Trees that fall due together still add up to a wave. |
| the backlog over a fixed time, as ScyllaDB's shares follow its backlog | By Little's law every compaction then takes that time, also when there is no wave, and reads see its inputs for longer. |
| **the higher of three times the node's flushes, and each compaction's input over the time that its tree can wait** | Chosen. `peak` needs about twice its flushes, so a wave is cut to about 1.5 times the mean until its backlog asks for more. |

These were compared on paper. Waves need the full scale: at a twentieth of it a node compacts less than the least rate of 16 MiB a second.
A fast writer's compactions ask for so much that the node is not paced at all. At first they had the whole time until their cap, and a replay's took 1.9 s for 27 MB.

On the disk, a compaction now reads at most 1 MiB at once, where it was up to a third of an SST. Writes were of that size already.

## The core

A thread that sleeps for about a millisecond and then works for 0.4 ms shared one core with a background thread, whose slices were 0.3 ms. Linux 7.3,
2,000 wake-ups each, in turn. The last column is the background thread's work when the other never sleeps.

| the background thread | the other's delay: p90, p99, µs | slices done |
| --- | --- | --- |
| none | 48, 109 | |
| as it is | 703, 2,433 | 5,286 |
| nice 10, as compactions were | 41, 2,266 | 675 |
| `SCHED_IDLE` | 190, 1,295 | 245 |
| nice 10, with a time slice of 0.3 ms | 255, 1,613 | 674 |
| **nice 10, and `sched_yield` after each slice** | 155, **309** | 415 |
| as it is, and `sched_yield` | 46, 346 | 582 |

**Wrong guess:** that a low priority lets a woken thread in at once. It does nine times in ten, and otherwise waits for a tick.

Yielding costs the yielder most of its share of a full machine. So a flush, which writers wait for, yields only after every fourth slice. A sort and the building of a filter are not sliced.

## Where it still goes wrong

`peak --scale 0.05` ran on 18 cores with a load of 170, with nodes of 128 MiB whose trees had about 32 MB. One node had memory for only one compaction at a time, and that one,
of 155 MB, got too little CPU to end in 30 s. Trees reached their cap, flushes rewrote their youngest runs, and write amplification was 8.9. The build before pacing and the memory bound had 2.5 beside it, and held 96% of the rate
where this held all. At a load of 125 it was 3.0. Small compactions should not wait for a large one's memory, and **that is not mended**.

## Is debt growing?

At half scale `debt_growth_bytes` was 7 to 11 MB, before flushes merged small runs. It compares the lowest debt of the last 30 s with that of the first, and debt is the input of the compactions
that are under way. On a virtual machine of 8 cores, with caches on tmpfs:

| `peak` | seconds | growth | most runs | read p99 and p99.9, ms | the control's p99 | background µs a payment |
| --- | --- | --- | --- | --- | --- | --- |
| scale 0.1 | 90 | 0 | 10 | 5.3, 7.1 | 0.8 | 8.4, with a profiler |
| scale 0.15, which nearly fills the machine | 120 | 0 | 10 | 9.0, **23** | 2.8 | 7.8 |
| scale 0.12 | 70 | 0 | 10 | 5.2, 6.8 | 0.8 | 7.6 |
| the same seed, before [the work on large values](large-values.md) | 70 | 0 | 10 | 5.2, 10.5 | 0.8 | 7.8 |

Neither debt nor the number of runs has a trend. At 0.15 debt is zero in about two seconds of five, and otherwise mostly one compaction of 13 MB. So at half scale it would be zero in one second of 15,
and at full scale hardly ever. The figure then compares two draws from the same noise, and **may come out above zero by chance**. Nothing was changed for it, and half scale has not run again.

Offered more than they can take, nodes go on applying. `overload --scale 0.03` has two nodes of the least size, and the peak is 15,000 payments a second there. At `--rate 110000` they applied
315,000 updates a second, and at 180,000 they applied 415,000, with at most 10 runs and within their memory. The busiest task fell behind in both. **32 nodes against 4 have not run.**
