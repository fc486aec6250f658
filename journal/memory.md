# Resident memory

**The problem.** `--memory` bounded what the trees count. A node's resident size was 300 MB more, 2.7
times the budget in `compaction-debt`, and ten times after all nodes were wiped.

**In short.** We changed the allocator, and have the caches shrink at a second limit, `--memory-limit`.
Holding the process to `--memory` itself was tried, and left a node no room to take over from another. A node
still takes up to about twice its budget.

**Later** `--memory` came to [bound the whole process](memory-bound.md), and the second limit went.

Each figure is one run on 8 cores of a busy machine, with disk caches on tmpfs.

## Where it went

| what | size | now |
| --- | --- | --- |
| mimalloc's pages for each thread and size | up to 300 MB | jemalloc, with two arenas ([later](background-cpu.md#the-second-pass) one) |
| HTTP connections to storage, each keeping the buffer of its longest answer | 62 MB | long ranges have a pool of their own: 13 MB |
| shares of the budget that added up to twice of it | 12% over, after an outage | they give way to each other |
| reads that had started, and were not yet found to be waiting | 2.6 GB on a cold node | large reads wait for a turn |
| a partition's own tasks and files' descriptions | about 20 kB a copy | measured, with all the rest |

HTTP/2's windows, which we suspected, came to under 10 MB.

## The allocator

Four nodes of one run of `peak` each had another allocator, a budget of 107 MiB, and the threads of a
32-core machine.

| allocator | resident beyond the budget, MiB | ms of CPU for 1,000 disk reads |
| --- | --- | --- |
| mimalloc | 280 | 52 |
| mimalloc, purged every 50 ms | 305 | |
| the same without huge pages | 165 | |
| mimalloc, and glibc from 2 KiB up | 120 | |
| mimalloc, and jemalloc from 1 KiB up | 73 | 56 |
| jemalloc | 73 | 53 |
| **jemalloc with huge pages** | 80 | 56 |
| jemalloc that purges within a second | 45 | |

Purging does nothing for mimalloc, since its pages are partly used and not free. The nodes' loads
differed, so the last column is good to about a tenth. Whole runs of `peak --scale 0.08` in turn gave
14,631 and 13,878 payments a core-second with mimalloc, and 13,780 and 16,407 with jemalloc. In those,
mimalloc's nodes had given up their caches to stay within 256 MiB. So **no cost in CPU shows, and one of
5% could hide in that.** Huge pages are kept for the workers' sake ([worker-cpu](worker-cpu.md)).

## Measuring the rest

Counting every buffer in every library would never end. So a node reads its resident size every 50 ms, and
takes what the trees did not count out of their budget, up to a third. Close to the limit it also has the
allocator give back its free pages. Below 256 MiB the limit is 256 MiB, since the rest comes to 100 to 140 MB
with a thousand or two partitions. **Later** this came to happen only at
[a limit of its own](#a-limit-of-its-own), well above the budget.

Caches give way first. Then unflushed segments shrink from three eighths of the budget to a quarter, and
fewer flushes and downloads run at once. A partition is refused once it holds four times the
room that is still free, so the largest are refused first and leave some for the others.

**Wrong guess:** that unflushed segments could shrink to an eighth. Flushes became so small that there
were 2,800 PUTs a second, and amplification was 4.8.

| scenario | budget | most resident, before | now |
| --- | --- | --- | --- |
| `deep`, 5 GB | 300 MB | | 292 |
| `deep`, 33 GB | 2,000 MB | | 1,927 |
| `compaction-debt`, scale 0.1, 300 tasks | 150 MB, so a limit of 268 | | 261, and 282 when overloaded |
| `outage`, scale 0.2, 600 tasks: at rest | 300 MB | 515 | 350 |
| without storage | | 715 | 400, and 482 as it returns |
| after the wipe | | 2,991 with all else in place | 844 |

**It is not a hard bound.** In `outage` metadata takes 45% of the budget and the rest another 45%, and
unflushed segments keep their quarter. After the wipe, reads that wait hold more than the 4 kB each that
they are counted for. At full scale on separate machines that came to 1.76 times the budget, before large
reads had to wait for a turn.

## A limit of its own

The design above kept the process within `--memory` itself. At full scale, what is not counted came to 250 to 500 MB
on a node, so it always took its whole third. The same scenarios on separate machines, one run each:

| | before | with caches giving way at `--memory` |
| --- | --- | --- |
| resident over budget: `compaction-debt`, `outage` | 2.1, 2.9 | 1.5, 1.8 |
| `cold-cache`: share of the rate held | all | 35% |
| `failover`: the longest pause | 2.6 s | 12.6 s |
| `outage`: caught up after the wipe | about 60 s | 94 s |

Other changes lie between those builds too. But the memory target was missed either way, and a node with no slack
cannot take over from another. So `--memory` is again the budget of what is counted, and caches give way at
`--memory-limit`, which is twice that unless it is set. On one machine at full scale, `cold-cache` then held its rate again.
For the other side, set `--memory-limit` to `--memory`.

**Wrong guess.** Raising `--memory` by the missing third did not cure `cold-cache`, and we took that for a second
cause. But the overhead had grown to a third of the larger budget, and the cached rows were still a fifth fewer.

## Compactions keep their width

At first, fewer compactions ran while memory was short, too. The comparison with the baseline then showed debt that
grew by 460 to 684 MB in 20 s at half the peak, with trees at 12 runs. A node at full scale showed why. Of its
750 MB, metadata took 330, the uncounted rest 250, and unflushed segments 187. So memory was always short, and
compactions always had only a third of their *lanes*, the memory that is set aside for their buffers.

| all 32 GB, half the rate, one run each | debt on a node | most runs |
| --- | --- | --- |
| compactions give way (stopped early, and disturbed by a build) | 1.0 to 1.1 GB | 12 |
| compactions keep their width | 12 to 22 MB at the end; it fell during the run | 11 |

What this adds to resident memory in `compaction-debt` and `outage` has not been measured. The lanes bound it
at a fifth of the budget.

**Wrong guess.** We took a shortage to be a passing state. At the benchmark's sizes it was the usual one.

## What is not counted

From jemalloc's statistics and sampled heap profiles, in a build with its `stats` and `profiling` features. In
MB, for one node:

| | `outage` at rest: 1,800 copies, 30 workers | `peak`: 360 copies, 15 workers |
| --- | --- | --- |
| resident | 468 | 258 |
| counted | 290 | 120 |
| the program's file | 23 | 23 |
| the allocator: gaps in its pages, free pages, its own tables, threads' caches | 46, 8, 11, 7 | 10, 22, 7, 6 |
| gRPC's buffers for decoding | under 1 | **34** |
| buffers of connections to storage | 13 | 12 |
| files' descriptions, partitions' tasks, rounding to sizes: none over 13 | 70 | about 25 |

Huge pages added nothing that shows. Bursts add up to 130 MB of free pages, and after a wipe the reads that
wait hold 130 more.

- **A stream kept the buffer of its largest segment,** about 2 MB for each worker, since the decoder uses it
  again for ever. With 150 workers that would be most of the 250 to 500 MB that we saw at full scale; we have
  not measured it there. Now a stream holds on to its last segment, so that the decoder must make a new
  buffer. That left 10 MB of the 34, at the same CPU. Doing the same for reads gained nothing.
- **A read that waited for metadata took 21 kB,** 58 MB in all, for futures that it had not reached yet. They are boxed.
- **Free pages are given back whenever they would set a new high,** and large allocations get no extra page.
- **Beside a disk cache, blocks make way at `--memory`.** They took 125 MB to answer 5% of the reads of
  blocks. Nothing else gives way there, so this is not the squeeze that made `cold-cache` collapse.

| resident over budget, one run each | before | after, but for the streams' buffers |
| --- | --- | --- |
| `outage`, scale 0.2 with 600 tasks: at rest | 1.55 | 1.2 to 1.35 |
| at its highest | 2.4, in a run of half the length | **1.9**, as storage returns |
| `compaction-debt`, scale 0.1 | 2.0, in a shorter run | **2.1** |

**The target is still missed.** In both, metadata takes 45% of the budget and unflushed segments at least 25%,
and what is not counted is more than the rest. A small node's 150 MB cannot hold it at all. The height in
`outage` has no profile yet.

## The line for a turn

A large read that waits for its turn keeps its whole request, and only `--request-memory` bounds those.
[alternatives/bounded-line.patch](alternatives/bounded-line.patch) holds the line to
about an eighth of `--memory`. A read that finds it full is turned away, but only while half of the places for reads that wait for
object storage are taken, and never while [the disk is busy](overloaded-disk.md). So those that join just before a node
proves cold, or behind a busy disk, still have only the old bound.

`outage --scale 0.1 --tasks 600 --cache-on-tmpfs`, on 5 cores of a busy machine, one run each. The second pair has
half the memory and only the wipe, so that the line fills.

| | 130 s: without | with | half the memory: without | with |
| --- | --- | --- | --- | --- |
| counted for waiting requests late in the wipe, MB a node | 27 to 37 | 31 to 40 | 33 to 45 | 28 to 32 |
| reads turned away, thousands a node | 8.4 | 10.0 | 8.7 | 11.7 |
| the longest wait | 19.8 s | 20.8 s | 21.1 s | 19.5 s |
| steady again | within 44 s | **never** | | |

**Not kept: it turned more reads away, and gained nothing.** Resident memory at its highest did not change. The run that was never steady had caught up as
soon as the other, but its read p99 stayed over 10 ms. So it did before the wipe, when no read had been turned away, so we
put that down to the machine.
