# Where the time goes on one machine

**The question.** [The first table](full-rate.md) showed nodes that waited for their disks. [Families](families.md) then halved the disk reads, and [no read is done twice](no-read-twice.md).
What did that do to the main number, and what is the bottleneck now?

**The method.** A quiet virtual machine with 32 AMD EPYC cores and 128 GiB. Its disk is virtual too, with ext4: a direct read of 4 KB takes 63 µs, and it served at least 90,000 a second.
Both sides were built by `scripts/build-optimized` with thin LTO and 16 codegen units, which takes half the time of the full profile. They took turns, with the same seeds.
"The release" is `30b3ca48` with one more commit, which only adds the report's fields. No answer was wrong and no update lost in any run.

## After families: `3931d6fc` against the release

### On a disk

`peak --scale 0.05 --warm-up 15 --seconds 20`, and the same with `zipf = 0.6`. The seeds were 48113, 70921 and 15377.

| | payments a core-second | disk reads a payment | bytes written a payment | read p99, ms | cores: nodes; workers |
| --- | --- | --- | --- | --- | --- |
| the release | 19,506, 18,870, 15,115 | 1.67, 1.64, 1.56 | 763, 663, 957 | 7.5, 7.3, 8.9 | 0.87, 0.87, 1.11; 0.43, 0.46, 0.56 |
| with a family | 19,407, 20,717, 17,549 | 0.83, 0.93, 0.76 | 1,246, 777, 1,037 | 6.3, 6.0, 6.5 | 0.84, 0.77, 0.89; 0.46, 0.45, 0.55 |
| `--no-family` | 21,101, 19,050, 16,798 | 1.56, 1.52, 1.60 | 777, 816, 827 | 6.4, 6.7, 7.8 | 0.81, 0.89, 0.99; 0.39, 0.44, 0.51 |
| Zipf 0.6: the release | 12,339, 8,650, 11,034 | 3.7, 7.6, 3.8 | 927, 1,300, 940 | **9,600, 18,000, 16,000** | 1.36, 1.29, 1.45; 0.50, 0.22, 0.54 |
| with a family | 14,257, 14,901, 13,128 | 2.1, 2.0, 1.9 | 1,260, 1,347, 1,285 | **21, 19, 34** | 1.26, 1.20, 1.34; 0.52, 0.50, 0.58 |
| `--no-family` | 9,720, 10,823, 8,214 | 3.5, 3.7, 3.4 | 1,245, 1,215, 1,346 | **290, 610, 1,100** | 2.0, 1.8, 2.5; 0.60, 0.53, 0.61 |

- **The main number rose by 0, 10 and 16%,** which is within the release's own range. The target was 50%. With Zipf 0.6 it rose by 16, 72 and 19%, against a target of 100.
- **We had guessed that disk reads were half of a node's CPU.** Halving them saved the nodes between nothing and 13%, and the workers paid for the tags. The rest comes with each message and wake-up.
- **The gain is in what one disk can carry.** With Zipf 0.6 the release committed only 91, 52 and 87% of its input. With a family the job keeps up, and without one it just does, on more CPU.
- Twenty seconds hold few large compactions, so the bytes written vary by half from run to run.

**RocksDB** was in another build, without the profile-guided step, which both sides of that comparison share.

| RocksDB's layout | Tidemark | RocksDB | ratio |
| --- | --- | --- | --- |
| a column family for each store | 14,470, 15,058, 17,943 | 9,764, 9,319, 9,990 | 1.48, 1.62, 1.80 |
| a card's profile just before its events; one run, at `2246e10b`, on another such machine | 15,136 | 11,262 | **1.34** |

So the family's layout helps RocksDB about as much as it helps us, and it is now that peer's default. The target of 2 is missed.

### The full peak

`peak --cache-on-tmpfs --seconds 50`, with the seeds 82759, 36061 and 59443. The host took 2% of the CPU in the first run of each side.

| | payments a core-second | µs a payment: nodes; workers | read p99, ms | in the worst 5 s | PUTs a second |
| --- | --- | --- | --- | --- | --- |
| the release | 19,976, 22,218, 21,677 | 27.5, 24.5, 24.9; 22.6, 20.6, 21.2 | **492,** 9.2, 8.8 | **13,566, 10.9, 11.0** | 1,141, 1,440, 1,464 |
| `3931d6fc` | 22,000 in each | 22.1, 21.7, 21.7; 23.3, 23.6, 23.7 | **12.9,** 7.4, 7.6 | **over 10,** and twice under | 808 in the second |

What the nodes gained, the workers lost. They are now the larger half, at four times their limit. The machine was 12% idle, and a slow round trip spent over 90% of its time in transit, which here means waiting for a core.

## After the scheduler, row counts and images: `7c0c9c96`

This was another such machine. The seeds were new.

| `peak --scale 0.05` on a disk | payments a core-second | disk reads a payment | bytes written a payment | cores: nodes; workers |
| --- | --- | --- | --- | --- |
| the release | 21,666, 20,730, 20,697 | 1.58, 1.60, 1.53 | 802, 744, 820 | 0.79, 0.82, 0.81; 0.38, 0.40, 0.41 |
| now | 22,179, 19,235, 20,723 | 0.80, 0.84, 0.74 | 962, 1,033, 688 | 0.73, 0.84, 0.75; 0.41, 0.47, 0.47 |
| now, with Zipf 0.6, once | 13,067 | 1.96 | 1,087 | 1.35; 0.59 |

**That is 1.02, 0.93 and 1.00 times the release: no gain.** The workers take 7 to 19% more than the release's. [payment-cpu](payment-cpu.md) has the profile.

### The full peak, for five minutes

The release was not run for this long, so these do not show whether the tail has changed. The last run was cut to 256 s for lack of time.

| seed | 64217 | 18743 | 77489 | the limit |
| --- | --- | --- | --- | --- |
| payments a core-second | 21,629 | 21,299 | 21,944 | 79,000 |
| µs a payment: nodes; workers | 23.3; 22.9 | 23.8; 23.4 | 22.6; 23.0 | 6.8; 5.8 |
| disk reads; bytes written, a payment | 0.80; 894 | 0.81; 882 | 0.79; 874 | 0.37; 238 |
| read p50; p99, ms | 3.1; **101** | 3.1; **11.1** | 2.9; 8.2 | 2.3; 7 to 7.6 |
| read p99 in the worst 5 s; that of a bare echo | **1,516**; 9.1 | **125**; 4.9 | **14.3**; 3.5 | |
| the host's share of the CPU in its worst 5 s, % | 1.7 | 1.8 | 0.1 | |
| the machine, %: computing; kernel; interrupts; idle | 59; 25; 6; 10 | 61; 24; 6; 9 | 59; 24; 6; 11 | |
| late reads waited for, %: transit; their worker; the node | 56; 30; 14 | 69; 26; 5 | 67; 29; 4 | |
| the slowest task's lag, s | 2.4 | 0.35 | 0.14 | |

[The benchmark's page](../lab/bench/README.md#where-the-time-went) says how the limits are counted. The stand-ins and the checker take another 5.2 cores. These are the first run's phases, in seconds:

| phase | half | 90% | last | the limit | the machine, %: computing; kernel; idle | why the last was last |
| --- | --- | --- | --- | --- | --- | --- |
| loading the state | 66 | 75 | 77 | 68 | 41; 45; 8 | It waited for its worker or for flushes, with 0.7 times the mean state. |
| checking every row | 13 | 23 | 30 | 12 | 35; 10; 53 | More work: it had 8 times the mean state. |

**The machine is busy, so each part needs less to do.** The job takes 3.7 times its least CPU, half of it in the workers. With a tenth of the cores idle, any burst makes reads wait for one, and the two runs in which the host took some had the worst tails.
The first run's slowest task was the busiest. It waited 31% of its time in the node, and 9% for a full tail, with a tree at the cap of 12 runs. So that is not mended at full size.

### A hot task, and overload

One run each, with the seed 7121.

| | payments a second | light reads over 10 ms | the slowest task waited for |
| --- | --- | --- | --- |
| `hot-task`, on a disk | 85,320 | | the disk 70%, the node 13%, transit 13% |
| `overload-with-standbys`, on tmpfs | 58,714 | **5.7%** | the node 94%. It read a tenth of its input. |
| the same with `--node-count 1` | 75,656 | **3.1%** | |

So standbys leave **78%** of the capacity, against a target of 90.

## After bundles, one pool for reads and BOLT: `00d922a1`

This was another such machine. Each side was built by its own `scripts/build-optimized`, so BOLT is on one side only. That script ran whole, in 15 minutes beside the release's.
The release is `30b3ca48` itself. The seeds were 27183, 66029 and 91457. No answer was wrong and no update lost.

| `peak --scale 0.05` on a disk | payments a core-second | read p99, ms | cores: nodes; workers | state over memory |
| --- | --- | --- | --- | --- |
| the release | 20,133, 20,316, 16,795 | 6.7, 7.1, 7.8 | 0.85, 0.84, 1.01; 0.40, 0.41, 0.49 | 10.0, 10.4, 10.4 |
| now | 19,906, 21,036, 18,626 | 6.4, 6.1, 6.1 | 0.83, 0.75, 0.86; 0.44, 0.45, 0.50 | 9.3, 8.9, 9.3 |
| Zipf 0.6: the release | 11,478, 10,082, 11,955 | **11,900, 13,200, 10,000** | 1.45, 1.30, 1.42; 0.50, 0.30, 0.54 | 10.2, 10.7, 10.7 |
| now | 15,916, 14,604, 14,311 | **15, 25, 15** | 1.12, 1.25, 1.24; 0.47, 0.48, 0.52 | 9.2, 9.5, 9.4 |

**That is 0.99, 1.04 and 1.11 times the release, which is within its own range.** With Zipf 0.6 it is 1.39, 1.45 and 1.20, and the release committed only 89, 64 and 93% of its input.
Each whole run took 8 to 13 s longer than the release's, outside the load. We did not find in which phase.

### The full peak

There was time for only 60 s of the optimized build. The longer run is of `bbc33685` with [downloads counted once](pauses.md#downloads-counted-twice), built from the profile of `f74f0e35`, with frame pointers and no BOLT.

| | 60 s | 200 s | the limit |
| --- | --- | --- | --- |
| payments a core-second | 22,289 | 20,989 | 79,000 |
| µs a payment: nodes; workers | 22.8; 22.2 | 23.6; 24.0 | 6.8; 5.8 |
| disk reads; bytes written, a payment | 0.77; 890 | | 0.37; 238 |
| read p50; p99; p99.9, ms | 2.9; 9.3; 20 | 3.1; **13.3** | 2.3; 7.8 |
| read p99 in the worst 5 s; that of a bare echo | **14.7**; 5.7 | **223**; 9.0 | |
| the machine was idle, %, in spans of 10 s | 9 to 14 | 1 to 12 | |
| a slow round trip, ms: in transit; in the node | 6.7; 0.2 | | |
| the slowest task's lag, s | 0.11 | 0.74 | |
| loading the state, s | 74 | 74 | |
| PUTs a second | 259 | 266 | |

Three seconds of the longer run's profile gave the workers 38% of the machine, serving threads 24, the stand-ins and the checker 14, storage threads 5, compactions 3 and flushes 1. It was 14% idle.
The script that printed the phases' half, 90% and last had a bug, so those were lost, and the table above is the latest that has them.

**The job takes 3.6 times its least CPU, and the tail is a wait for cores.** In the longer run's worst seconds, compactions wrote 380 to 480 MB a second, the nodes took 13 to 15 cores in place of 12, and 1 to 3% of the machine was idle.
A bare echo then had a p99 of 8 to 11 ms by itself. Trees still touch the cap of 12 runs, but in those seconds no task waited for a full tail.

**A steady cluster moved nothing:** the nodes made no claim in those 200 s. Nothing was changed for that here.

## The final figures

This was another such machine. The build is `b0ea3478` with nine commits that landed later: the family's stagger, three on opens and a standby's reads, and the first five of the six on overload.
It was made by `scripts/build-optimized` with its three trainings at once, and has BOLT. The release was made likewise by its own script, which has none. No answer was wrong and no update lost in any run that ended.
[The manual](../docs/performance.md) has the runs on a disk, with the seeds 40853, 17291 and 86243. **They give 1.07, 1.22 and 0.94 times the release,** and 0.88, 1.22 and 0.94 without the family.
The nodes took 0.75, 0.72 and 0.81 cores against 0.84, 0.93 and 0.79, and the workers 0.44, 0.44 and 0.46 against 0.42, 0.48 and 0.41.

### The full peak, for five minutes

The first column is `399d28e0` without BOLT, on another machine. There was no time for a third run of the final build.

| seed | 50311 | 73019 | 26557 | the limit |
| --- | --- | --- | --- | --- |
| payments a core-second | 22,281 | 22,361 | 22,753 | 79,000 |
| µs a payment: nodes; workers | 22.5; 22.4 | 22.7; 22.0 | 22.0; 21.9 | 6.8; 5.8 |
| disk reads; bytes written, a payment | 0.79; 888 | 0.80; 863 | 0.80; 852 | 0.37; 238 |
| read p50; p99; p99.9, ms | 2.9; 8.8; 19 | 2.9; **11.0; 53** | 2.8; 7.5; 13 | 2.3; 7.1 to 8.0 |
| read p99 in the worst 5 s; that of a bare echo | **44**; 10.1 | **139**; 15.8 | **10.6**; 4.8 | |
| seconds with a p99 over 10 ms, of 299 | 38 | 63 | 20 | |
| the host's share of the CPU in its worst 5 s, % | 4.0 | 3.6 | 3.4 | |
| the machine, %: computing; kernel; interrupts; idle | 57; 24; 6; 12 | 56; 25; 6; 13 | 54; 25; 7; 14 | |
| late reads waited for, %: transit; their worker; the node | 62; 35; 2 | 62; 36; 2 | 65; 33; 2 | |
| the slowest task's lag, s | 0.22 | 0.49 | 0.10 | |

| phase, in seconds | seed | half | 90% | last | the limit | the machine, %: computing; kernel; idle | why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| loading the state | 50311 | 63 | 73 | 75 | 67 | 40; 46; 9 | It had the mean state, and waited for its worker or for flushes. |
| | 73019 | 63 | 75 | 77 | 69 | 42; 45; 8 | The same. |
| | 26557 | 47 | 58 | 59 | 56 | 56; 35; 4 | The same, with 1.2 times the mean state. |
| checking every row | 50311 | 14 | 25 | 29 | 13 | 34; 11; 53 | More work: 5.9 times the mean state. |
| | 73019 | 13 | 22 | 26 | 13 | 41; 12; 45 | More work: 3.7 times. |
| | 26557 | 12 | 22 | 26 | 12 | 35; 12; 51 | More work: 8 times. |

**The job takes 3.5 times its least CPU, and the tail is a wait for cores.** In the better half of the second run's seconds, the workers had 11.2 cores, serving threads 7.3, the stand-ins and the checker 4.8,
storage threads and the disk cache's writes 1.9, and compactions and flushes 1.6. Those seconds were 15% idle, with a p99 of 6.8 ms. The worst tenth were 5% idle, with 45 ms. [What takes the idle time](waves.md#the-worst-seconds-of-the-full-peak) is the host, and bursts of compactions.
BOLT's gain hardly shows here, but the machines differ.

### Faults

One run each, with the seed 9421.

| | |
| --- | --- |
| `failover --scale 0.75 --seconds 100` | The longest pause was 75 ms, in a second in which the host took 7% and 4 reads waited for a GET. The kill cost 58 ms. Read p99 was 7.7 ms, and **18** in the worst 5 s. **Reads still waited for 13 GETs.** The machine was 27% idle. |
| `rebalance --seconds 45` | Move p99 was **4.3 s.** Half of the tasks were on time after 21 s and 90% after 25, and **the busiest never was:** reads were 15 s late at the end. All 116 stale segments were refused. |

The host took up to 15% of the CPU during `rebalance`. Before the move, the machine was 2 to 3% idle and read p99 over 50 ms. That is the worst such run that we have, and **it does not tell the host from the changes to opens or to overload.**

`hot-task` on a disk, and `cold-cache --scale 0.5`, were cut off by our time limits before they had reported.

## Both sides built alike

These are the latest figures. The build is `302115c7` with an early form of `0289c6a2`. It and `30b3ca48` were profile-guided by the same three trainings, with thin LTO and no BOLT.
They took turns on 16 cores, while overload and a fleet ran on the others. The host took up to 0.9%. No answer was wrong and no update lost in any run that ended.

| `peak --scale 0.05` on a disk, seed | 31847 | 52009 | 77471 |
| --- | --- | --- | --- |
| payments a core-second: the release; now | 21,507; 21,730 | 19,800; 21,171 | 18,140; 17,187 |
| the ratio | **1.01** | **1.07** | **0.95** |
| the nodes' cores: the release; now | 0.80; 0.75 | 0.85; 0.75 | 0.93; 0.92 |
| the workers' cores, likewise | 0.38; 0.41 | 0.43; 0.45 | 0.46; 0.55 |

**The median is within the release's own range.** The workers take back what the nodes save. Against RocksDB, with no profile on either side and the seed 20483, it did 14,208, 17,507 and 15,628 against 11,252, 11,249 and 12,433.
Zipf 0.6 was not run again.

### The full peak of what landed

This is one run of `2ba53ebf` for five minutes, built from the profile of `10278331`, on another machine. The seed was 38903.

| | measured | the limit |
| --- | --- | --- |
| payments a core-second | 21,439 | 79,000 |
| µs a payment: nodes; workers | 23.1; 23.6 | 6.8; 5.8 |
| disk reads; bytes written, a payment | 0.80; 851 | 0.37; 238 |
| read p50; p99; p99.9, ms | 2.9; 8.2; 15 | 2.3; 7.1 |
| read p99 in the worst 5 s; that of a bare echo | **11.7**; 4.7 | |
| seconds with a p99 over 10 ms, of 299 | 32 | |
| the host's share of the CPU in its worst 5 s, % | 0.3 | |
| the machine, %: computing; kernel; interrupts; idle | 59; 24; 6; 11 | |
| late reads waited for, %: transit; their worker; the node | 68; 30; 2 | |
| the slowest task's lag, s | 0.11 | |

| phase, in seconds | half | 90% | last | the limit | the machine, %: computing; kernel; idle | why the last was last |
| --- | --- | --- | --- | --- | --- | --- |
| loading the state | 53 | 61 | 62 | 59 | 48; 43; 5 | It had 0.8 times the mean state, and waited for its worker or for flushes. |
| checking every row | 12 | 22 | 26 | 14 | 42; 12; 44 | More work: 5 times the mean state. |

**The job takes 3.7 times its least CPU, and the tail is a wait for cores.** The better half of the seconds were 12% idle, with a p99 of 6.9 ms, and the worst tenth 8%, with 12.1.
In those the nodes took 12.5 cores in place of 11.2. Flushes wrote 160 MB a second in place of 124, and compactions 327 in place of 282. On average 11 serving threads waited for a core, in place of 7.

### A host that took up to a quarter

After the runs on a disk, the first machine's host became busy. These ran there, with the first build.

| | the host's share, % | |
| --- | --- | --- |
| `peak`, seed 38903 | 15 on average | Reads were 26 s late. It stopped after 191 s for lack of memory, with 102 GiB on tmpfs. |
| `peak`, seed 64271 | 7 on average | It stopped likewise as its check began, with 96 GiB. |
| `peak`, seed 90847 | 9 on average | Reads were 1.4 s late. It stopped likewise after 162 s, with 96 GiB. |
| `failover --scale 0.75 --seconds 100`, seed 15661 | 13; 26 in the worst 5 s | The kill cost 0.51 s, while the host took a quarter. **The freeze cost 1.94 s,** with 110 reads that waited for a GET, in seconds in which the host took nothing and a third of the machine was idle. |
| `rebalance --seconds 45`, seed 15661 | 15; 22 in the worst 5 s | Reads were 17 s late before the move, and 27 at the end. Move p99 was 8.6 s. All 93 stale segments were refused. |

**The peaks most likely failed for the host.** The quiet run above has the first one's seed, and its tmpfs stayed at 81 to 85 GiB. We did not find which files took the other 11 to 17 GiB.
`peak --scale 0.5 --seconds 40 --seed 7101`, with plain release builds on the shared machine, showed no regression either. While the host took 0.5%, `10278331` had a worst 5 s of 5.25 ms and 19,551 payments a core-second, and what landed had 5.15 and 19,679, once each.
Three more of those were spoiled: what landed was 22 s late while the host took 43%, `10278331` was 38 s late at 87%, and one run of what landed was slow and was cut off in its check.

**The freeze is not explained.** A standby's disk may have lacked files after the host's load, but that is a guess.
Three more runs of what landed, as a plain release build without LTO on a quiet host, did not repeat it. Seeds 15662 and 15663 paused for 135 and 161 ms, with a worst 5 s of 24 and 35 ms, and every row was right.
The same seed 15661 was cut off by our timeout in its check, so it has no report. Its worst progress line had a p99 of 39 ms. The earlier 75 ms was one run of a profile-guided build, so a smaller regression is not ruled out.
