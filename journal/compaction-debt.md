# Compaction debt, and one deep task

**The problem.** When compactions fall behind, a tree gains a run with each flush, and every read has more runs to
look into. Our defence is [a cap of 12 runs](compaction-policy.md#debt). The scenario `compaction-debt` asks
whether that keeps reads under 10 ms. The scenario `deep` asks the same of one task at its real size of 33 GB.

**In short.** The cap holds, and 12 runs cost little. Reads get slow when the cores are full. At full scale
[both scenarios miss their target](../docs/performance.md) on latency.

Each figure is one run, on 8 cores of a machine with a load of over 100, with disk caches on tmpfs. The
runs are shorter than the scenarios: 110 s with the limit from second 10, and 50 to 80 s for `deep`.
No run had a wrong answer or a lost update. [A second pass](#the-second-pass) has later figures.

## `compaction-debt`

Compactions are held to a quarter of their need for 60 s. Without the defence, the cap was 1,000 runs, so no
flush was compacted and no writer was held back.

| scale | defence | most runs | issued read p99, worst 5 s | backlog gone | amplification | rate held |
| --- | --- | --- | --- | --- | --- | --- |
| 0.03 | none | 21 | 8.3 ms | 14 s | 2.53 | 100% |
| 0.03 | cap | 12 | 7.4 ms | 10 s | 3.13 | 100% |
| 0.05, a later build | cap | 12 | 7.9 ms | 18 s | 3.97 | 100% |
| 0.1 | none | 63 | 2,605 ms | 19 s | 2.60 | 91% |
| 0.1 | cap | 12 | 1,004 ms | 13 s | 3.35 | 93% |

- **Runs pile up without the cap, but alone they hurt less than we feared.** Filters and time bounds keep
  most runs out of a read. At 0.03, disk reads rose by about half, with the cap and without.
- **At 0.1 both fail.** The nodes were not steady before the limit either, and debt tipped them over.
  After the release, reads began to miss the disk cache and took the whole GET budget. Without the cap,
  metadata also passed its half of the memory. The likely cause is that reads which had waited for
  seconds kept replaced files alive, beside the new ones. `peak` fills about 80% of its disk caches
  and 90% of its room for metadata, which leaves little for that.
- **Memory is missed.** A node's resident size was 3.7 to 4 times its budget at the small scales, about the
  same before the limit and during it. At 0.1 it reached 16 times, once reads queued up.
  **Later** that came down to [about twice](memory.md).
- **The cap is paid for with rewriting, more than with back-pressure.** No task blocked. By the end of the
  minute, flushes at the cap were rewriting about twice what compactions normally do. Flushes by age come
  no less often when a writer is slowed, so back-pressure could not have saved much of it.

## `deep`

| state | rate offered | held | read p50, p99 | most runs | amplification | metadata a row | move |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3.3 GB, first build | 33,670 | 100% | 7.4, 436 ms | 10 | 4.79 | 2.31 | 0.40 s |
| 3.3 GB, with smaller files and stepwise trims | 33,670 | 92% | 5, 6 s | 11 | 4.23 | 2.53 | 0.46 s |
| 6.6 GB, with reads spread | 33,670 | 85% | 5, 9 s | 10 | 6.07 | 2.42 | 0.54 s |
| 3.3 GB, with the row cache too | 33,670 | 100% | 158 ms, 1.9 s | 11 | 4.09 | 2.97 | 1.04 s |

**The read target is missed, and the bottleneck is one task's serial loop.** It reads a batch, waits, and
processes it. A payment takes the worker 11 to 16 µs and the node's reads about 20, against 30 µs between
payments. So the task is at its limit while most cores idle, and the machine's other load decides whether
it keeps up. Two changes came of it:

- A flush left the owner's overlay in one step, and read p99 was 40 to 60 ms in most seconds with a flush,
  against 12 ms in others. It now leaves in up to 32 steps. That showed no gain: the last run still had such
  seconds, at up to 130 ms. So the cause is at least partly elsewhere, and is not found.
  **Later** that proved wrong: [the steps were only too long](tail.md#trimming-without-a-pause).
- A read of 128 lookups or more is spread over the node's threads. Side by side at 25,000 payments a second
  with two such threads, the median fell from 9.7 to 7.6 ms, for 7% more CPU.

Having the job prefetch its next batch while it processes one would overlap the two. That is not tried.

## The second pass

The machine was again busy, with a load of 40 to 100. No run had a wrong answer or lost an update.

| `compaction-debt`, 8 cores | limit lasts | most runs | issued read p99, worst 5 s | backlog gone | most resident |
| --- | --- | --- | --- | --- | --- |
| scale 0.1, 300 tasks | 30 s | 12 | 6.1 ms | 4 s | 261 MB |
| scale 0.08, 240 tasks | 60 s | 12 | **52 ms** | 29 s | 252 MB |
| scale 0.1, 300 tasks, cores full before the limit | 60 s | 12 | **255 ms** | 24 s | 282 MB |

**The read target is still missed.** The slow seconds come late in the minute and just after it, when the
nodes take a third more CPU than at rest and the 8 cores are nearly full. Reads have up to 12 runs to look
into, and flushes at the cap rewrite at the priority of reads. Their shares were not measured.

Debt does not grow in `peak`. Over five stretches of 40 s at scale 0.08 its mean was 11, 14, 11, 22 and
10 MB, and its least was zero in each. It counts running compactions, so with more trees it is never zero, and
`debt_growth_bytes` then compares two samples of noise.

| `deep` | cores | rate held | read p99 in a usual second | most runs | amplification | metadata a row | move |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 MB, at 1,000 payments/s | 8 | | | | | | 0.50, 0.30 s |
| 3.3 GB | 8 | 100% | 10 ms and up | 10 | 3.65 | 2.57 | 0.82 s |
| 4.9 GB | 8 | 100% | 10 to 20 ms | 10 | 3.02 | 2.49 | 0.71 s |
| 33 GB, with a disk cache of 36 | 16, shared at a load of 80 | **82%** | **far behind** | 12 | 5.77 | 2.37 | 0.56 s |

- **A move costs the same at any size.** It is a flush and a few requests.
- **The worker is no longer the limit.** It takes 9 µs a payment, a third of a core. So the job does not
  prefetch its next batch. The node takes about 20 µs, and a tick's batch is answered in 2 to 3 ms of its 4.
  Any delay then queues up. Large reads now spread over half the cores, where it was a quarter.
- The seconds at 50 to 60 ms are probably aborts: the task runs 100 ms of input again, once in 20 s.
- The run at 33 GB kept up for a minute, with seconds at 8 and 13 ms, and fell behind as the machine filled.
  It used 1.3 cores, and made no GET for a miss. We take it to have waited for CPU, but **it has not been run
  on a quiet machine.** Storage held 27.7 GB for 32.7 GB of rows.
  **Later** it [held its rate for ten minutes](early-measurements.md#one-deep-task), though not its latency.

## Where the reads wait

**They wait for a core.** We sampled each thread's time in the kernel's run queue, at scale 0.1 with 120 tasks on 8 cores
that ran nothing else. The scenario was cut to 95 s, with the whole minute of the limit.

| | cores in use | threads waiting for one: serving, workers | read p99, from due |
| --- | --- | --- | --- |
| compactions held, trees at 12 runs | 4.5 to 5 | 0.1, 0.2 | 5.1 to 5.4 ms |
| the 10 s after their release | 5.9 | 0.9, 1.3 | up to 8.4 ms |

Twelve runs cost a fifth more disk reads and no latency. No read waited for a GET, and nothing points to a lock.

**Flushes were also in step.** A partition's first flush after an open was scattered, but a preload used that up. All
then began again together, and PUTs swung between 57 and 2,100 a second with 600 tasks. Now each partition flushes at
its own moment in each span of `--flush-age`, whatever came before.

`compaction-debt --scale 0.1 --tasks 120 --cache-on-tmpfs`, as written, then had an issued read p99 of 4.9 ms
in its worst 5 s, 12 runs at most, and its backlog gone in 27 s. The cut run had 4.0 ms. There is no run of
the old code at this size on quiet cores, so we cannot say how much of that is the change. Where the cores are
full before the limit, expect a miss.

Six ways to schedule the background threads took turns in one run of `peak`, among them `SCHED_IDLE` and long
slices. With cores to spare they made no difference: the median second's p99 was 5.1 to 5.2 ms for each.
