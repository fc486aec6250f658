# Why did compactions still come in waves?

**The decision.** Each new primary staggers its picker's thresholds. The runs that a flush merges count toward [the pacer](pacing.md), and a compaction's
deadline follows its tree's mean rate of flushes. Flush, storage and disk-write threads take a long time slice, so that readers preempt them.
**The effect on read latency at full scale is not measured.**

**Later** [the slices and the niceness changed](scheduler.md).

## The problem

About 20 s after the load of `peak` starts, compactions wrote 3 to 5 times their mean, although they were paced. A series of `compacted_bytes` beside
`compaction_pace_bytes_per_s` showed three causes.

- **The schedule does not depend on a tree's size.** With 8 run slots, everything is compacted at about the 9th, the 45th and the 165th flush. The preload makes 40 flushes, and the
  45th comes 25 s later. Any job whose tasks start together and flush by age has such waves.
- **Merging flushes were not paced.** A flush takes up to 8 MiB of runs with it, which in `peak` is most compactions.
- **One tree could lift the pacing of its whole node.** A deadline was counted in the tree's *last* gap between flushes. After one early flush it was 25 ms, and the pace of
  two nodes went from 34 MB a second to 5,400.

## The stagger

The picker's model ran 100 trees with equal flushes, for five times the tree's size in flushes. Each cell has the bytes compacted for each byte flushed,
and the worst flush period over the mean.

| trees of 40 flushes; of 300 | growing | overwritten | expiring |
| --- | --- | --- | --- |
| in step | 3.55, 15.5; 4.51, 14.6 | 2.11, 11.2; 3.73, 8.6 | 1.65, 6.4; 3.70, 5.2 |
| only the binomial threshold varies | 3.59, 15.4; 4.81, 13.7 | 2.15, 10.0; 3.85, 7.7 | 1.65, 6.2; 3.77, 3.0 |
| all three thresholds vary, for good | 3.62, 3.6; 5.43, 5.4 | 2.20, 2.5; 4.00, 3.9 | 1.67, 2.7; 3.91, 2.5 |
| **all three, fading over 128 flushes** | 3.47, 4.0; 4.96, 8.8 | 2.15, 2.5; 3.71, 6.1 | 1.65, 3.1; 3.71, 2.3 |

A lasting stagger costs trees of 2,000 flushes 4 to 10% more writing. One that fades costs them nothing, and trees that are out of step stay so.
The widths differed a little between these rows and the code, which has one constant for all three.

## The pace

The rate is 2.25 times the node's flushes, where it was 3 and merging flushes came on top. Those may take three quarters of it. Beyond that a flush leaves its runs to a compaction.

The gap between flushes is now a moving average. And a large compaction no longer has to end within three flushes: younger runs merge with each other while it lasts, so the tree
seldom reaches its cap. It asks for 64 times its tree's rate of flushes at most. A full disk, ranges among dead rows, and the cap on a node without a disk hurry it as before.
At first the cap did so on any node, and one tree there still took the pace to 1,000 MB a second.

`peak --scale 0.04 --cache-on-tmpfs`, both builds at once for 47 s, at a load average of 120. The stagger is in it too.

| | compacted, MB a second: mean, worst 5 s | highest pace | most runs |
| --- | --- | --- | --- |
| before | 13.1, 33.1 | 5,416 | 12 |
| after | 11.0, 17.9 | 46 | 10 |

Three later pairs of 77 s did not repeat that. Their worst 5 s were 18.5, 20.5 and 22.4 before, and 26.7, 24.3 and 15.1 after. At that scale the least pace of 16 MiB a second is over six times
the flushes, so the pacer hardly acts, and one busy task makes a burst by itself.

The wave needs many trees. With `--scale 0.08 --tasks 96` the old build had it from second 20 to 25: 64 MB a second, against a mean of 20. The new one's worst 5 s had 31, against 18.
Those are one run each, in turn and with different seeds. Their read p99 was 6.1 and 7.0 ms, at load averages of 49 and 104.

In `compaction-debt --scale 0.035` for 120 s, both builds had their backlog gone in 10 s, and write amplification was 3.48 before and 3.40 after. Both missed the read target on that busy machine,
with 185 and 134 ms. That ran before the bound applied at the cap, and with five eighths of the budget for unflushed segments.

## The core

Compactions run at nice 10 and yield. But most of what a compacted byte costs is spent on other threads: its upload, the standby's download, and two writes to a disk cache. Flushes
and leases wait for those threads, so a low priority would be dangerous.

A reader that sleeps for a millisecond and works for 0.4 shared one core with a thread that works in bursts of 3 ms. Linux 7.3, 1,500 wake-ups each. The last column is that thread's share of the core when the reader never sleeps.

| the background thread | the reader's delay: p90, p99, µs | share |
| --- | --- | --- |
| as it is | 2,293, 2,852 | 0.30 |
| `SCHED_BATCH` | 2,350, 2,857 | 0.30 |
| nice 10 | 2,172, 2,778 | 0.09 |
| nice 10 and `sched_yield`, as compactions are | 241, 1,038 | 0.06 |
| `SCHED_IDLE` | 91, 3,062 | 0.00 |
| **a time slice of 20 ms** | **108**, 3,192 | **0.30** |

So a long slice spares most readers the wait, though not the last hundredth, and starves nobody. It needs Linux 6.12. It replaces the yields of flushes and of writes to tmpfs.

Two pairs of `peak` ran on two cores each, at a raised priority on a machine with a load average of 200 to 300. Read p99 was 101 and 27 ms with long slices, and 150 and 31 without. The cores were not theirs alone, so that is weak evidence.

**Wrong guess:** that a long slice [does nothing](node-cpu.md#the-third-pass). Beside a thread that never sleeps it does, since a reader preempts that anyway.

## The worst seconds of the full peak

`peak --cache-on-tmpfs` ran for its five minutes at `399d28e0`, on 32 quiet cores, with the seed 50311. The build had a fresh profile and no BOLT. It did 22,281 payments a core-second, with a read p99 of 8.8 ms, and **44 ms in the worst 5 s.**
A script read each thread's `schedstat` once a second. Of 299 seconds, 38 had a p99 over 10 ms.

| the seconds, by their p99 | the best half | the next 40% | the worst 10% |
| --- | --- | --- | --- |
| read p99; that of a bare echo, ms | 6.8; 2.9 | 8.3; 3.5 | 18.0; 5.9 |
| idle; stolen by the host, % | 13.9; 0.1 | 11.7; 0.2 | 6.7; 1.2 |
| compacted; flushed, MB a second | 295; 126 | 326; 140 | 369; 143 |
| cores: workers | 11.3 | 11.5 | 11.5 |
| serving threads, and how many were busy | 7.3, 30 | 7.5, 36 | 7.8, 56 |
| compactions and flushes | 1.6 | 1.8 | 2.2 |
| storage threads, and the disk cache's writes | 1.9 | 2.1 | 2.5 |
| the stand-ins and the checker | 4.8 | 4.9 | 5.2 |
| threads of workers that waited for a core, on average | 21 | 25 | 40 |

**The p99 follows the idle share, and two things take that away.**

- **One wave, in seconds 26 to 34 of the load.** Compactions wrote 450 to 525 MB a second, against a mean of 315. Trees reached 11 and 12 runs, so the backlog raised the pace to 850. Idle time fell to 2%, and one second had a p99 of 92 ms.
  Later bursts lasted a second or two, and their p99 stayed under 14.
- **The host, in seconds 285 to 295.** It took 2 to 6% of the CPU, while compactions were at their mean. Idle time again fell to 2%, and the p99 was 12 to 22 ms.

**Wrong guess:** that the waves were still several times the mean. They are 1.6 times it. But a written byte costs 11 ns in all, with the stand-in's part, so 200 MB a second more are over two of the four idle cores.

We take the wave to be the families' first compactions of everything. Their stagger only lowered the threshold, to between 0.28 and 0.5 of the oldest run, for the sake of a bound on space that is at 0.8.

| `peak --scale 0.015 --tasks 18` for 240 s, at once on three busy cores | disk reads | bytes written |
| --- | --- | --- |
| 0.28 to 0.5 | 0.71 | 820 |
| both ways: 0.28 to 0.73 | 0.73 | 767 |
| 0.44 to 0.8 | 0.78 | 778 |

**The stagger now goes both ways.** In [two full runs](where-the-time-goes.md#the-final-figures), compactions wrote 335 and 289 MB a second in seconds 32 to 41, where it had been 386, and 309 and 344 in the ten before, for 373. Bytes written fell by 3 to 4%.
**That did not meet the target.** The worst 5 s were 139 and 10.6 ms. The first run's came in those same seconds, with compactions near their mean and the host taking 1 to 4%. So the wave is not all that makes that time slow, and we do not know the rest.
Single bursts remain too: one tree near its cap raises the pace of its whole node, to 994 and 1,763 MB a second in all.

**Two experiments were lost.** Seven variants at a scale of 0.04 wrote their reports to one file. And a full `peak` whose compactions asked for at most 16 times their tree's flushes, in place of 64, fell 40 s behind with half of the machine idle.
An earlier run had been killed on that machine, and had probably left its files in tmpfs. So that says nothing of the bound, which stays at 64.
