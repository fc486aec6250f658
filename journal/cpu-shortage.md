# Do flatter compactions and slower fills help a full machine?

**The decision.** Three changes were built, and none is kept, for lack of evidence. [One pair of runs](#with-and-without) strongly favours the three together,
but the host was quieter in their run, and they have had no independent check. They are [patches](alternatives/README.md#patches).

## The problem

The full `peak` had [a read p99 of 799 ms in its worst 5 s](third-speed-levers.md#the-full-peak), during a wave of compactions. In `failover`, fills and compactions
[took three more cores](full-peak.md#failover) after the kill, and reads paused for 418 and 1,110 ms. The full `rebalance` had a move p99 of 4.95 s.

| change | by itself |
| --- | --- |
| Each run has its own stagger, where [each tree had one](waves.md#the-stagger). | Only in the picker's model, below. |
| Fills, and compactions that make room, slow down while serving threads wait for cores for over half the time that they run. A compaction stops yielding at 11 runs. | Only in virtual time, with the shortage given: a fill takes over twice as long, and the pace falls from over 100 MiB a second to 32 or less. |
| The flush that an open waits for merges no runs. | Not measured. One `rebalance --scale 0.06 --tasks 300` had a move p99 of 5.6 s at a load average of about 90, which says nothing. |

## The stagger, in the model

The picker often takes the run that is nearest to its threshold. One factor for a whole tree does not change which that is, so trees whose rows expire stay in step.

The model ran 600 trees of 40 flushes. Each cell has the bytes compacted for each byte flushed, over flushes 44 to 103, which are about those that `peak` measures: the mean, and the worst flush period.

| a run seems up to so many times more or less due | fading over, flushes | overwritten | expiring |
| --- | --- | --- | --- |
| no stagger at all | | 1.98, 36.1 | 1.38, 17.0 |
| 1, so only the thresholds of age and space vary | 128 | 2.18, 3.24 | 1.44, 8.04 |
| 1.5 | 128 | 2.25, 3.18 | 1.69, 2.48 |
| 2 | 128 | 2.27, 3.20 | 1.69, 2.23 |
| **3, as in the patch** | 128 | 2.29, 3.26 | 1.70, 2.02 |
| 3 | 32 | 2.09, 4.50 | 1.65, 2.36 |
| 3 | 16 | 1.86, 10.0 | 1.65, 4.37 |
| 2 | 32 | 2.07, 4.94 | 1.64, 2.73 |

The second row is the nearest to the stagger that we have, but is not that code. Against it, the patch cuts the wave of expiring trees to a quarter, **for 18% more compaction.**
Moving the threshold of age by 30% either way, or narrowing its spread, changed that mean by 0.02.

## At full scale

A virtual machine with 32 cores ran nothing else. One run each, with `--cache-on-tmpfs`. Figures in **bold** miss their targets.

| | seed | cores: nodes, workers | read p99; worst 5 s, ms | steal time |
| --- | --- | --- | --- | --- |
| `peak --seconds 90`, release | 1668783347 | 14.5, 11.2 | **207; 381** | 0.1% |
| `peak --seconds 70`, profile-guided | | 14.1, 10.4 | **49; 276** | 1.6% |
| `failover --scale 0.75 --seconds 70`, release | 1687682127 | 13.0, 10.1 | 393; **3,178** | 1.5% |

- **`peak` had no wave, and was slow throughout.** In the first run compactions wrote 224 to 292 MB/s until the last 10 s, and then 335. Debt climbed to 2.7 GB, and trees reached 12 runs.
  In the second, nodes went from 11.5 to 14 cores at second 20 and stayed there, as flushes went from 400 to 600 a second and compactions from 200 to 270 MB/s.
  Without the patches, on another host, nodes and workers had taken 11.8 and 10.1 cores, and compactions usually wrote 200 MB/s.
- **Reads wait outside the node's code.** In the first run a slow round trip spent 8.5 ms in transit and 1.5 in the node, and a bare echo had a p99 of 6 ms.
- **`failover` paused for 125 ms after the kill, for 4.85 s in the freeze, and for 492 ms at the return.** The short run puts the freeze 26 s after the kill, where the scenario has 90.
  So 3 GB were still to be filled, and misses made 5,167 GETs. A slower fill leaves tasks without a warm standby for longer.

**Wrong guess:** that without the wave every 5 s would be under 10 ms.

## With and without

The full `peak` for 45 s, with release builds, on one machine and with one seed. One run each. [Three more pairs](final-figures.md#the-full-peak-with-and-without-the-patches) did not confirm it.

| | read p99; worst 5 s, ms | longest pause, s | growth of debt, MB | steal time |
| --- | --- | --- | --- | --- |
| `5d0e5947` | **250; 430** | 17.7 | 937 | 0.5% |
| with the three patches | **12.5; 27** | 0.2 | -87 | 0.1% |

The second build is the one that had 207 ms above, so the host decides much. And debt grows without the patches too.

## What stops us

- **`peak`: CPU.** Nodes and workers take 22 to 26 cores, and the stand-ins and the checker about 5. Compactions may also need more than the pace of 2.25 times the flushes.
  Try the stagger with a higher pace, and fading over 32 flushes, in turn with a build without it.
- **`failover`:** the slower fill needs the scenario's whole four minutes, with and without it.
- **`rebalance`** saturates the machine at full scale. It, `zone-loss` and `compaction-debt` did not run at scale with these patches, and nothing was tried for the last two in particular.

## A test that depends on the stagger

`hot_rows_stay_on_the_disks_of_the_primary_and_its_standby_through_compactions` passes only if a compaction falls at one of its last two flushes. With more runs, their hot chunks exceed the standby's disk.
The stagger's patch has it write on until two runs are left. That changes the test's workload, and needs an independent check before it is kept.
