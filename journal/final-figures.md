# What does the product measure on a quiet machine?

The machines are virtual, with 32 AMD EPYC cores and 128 GiB, and ran only what is named here. Their hosts have other tenants. Figures in **bold** miss their targets.

## The full peak, with and without the patches

`tidemark bench peak --cache-on-tmpfs`, on `3bec9320` and on that with [the patches for a full machine](cpu-shortage.md), in turn. Both are from `scripts/build-optimized`, which took 22 minutes for the two at once.
A run takes 135 s beside what it measures. The machine was ours for under an hour, so only the first pair had its 5 minutes. Each run held its rate, with no wrong answer or lost update.

| seed, seconds | build | payments a core-second | cores: nodes, workers | read p99; p99.9; worst 5 s, ms | longest pause, ms | write amplification | growth of debt, MB | steal time, %: all; worst 5 s | echo p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 248573752, 300 | without | 23,750 | 11.5, 9.8 | 9.4; **33; 193** | 676 | 2.55 | -13 | 1.3; 6.7 | 3.2 |
| | with | 23,370 | 11.6, 10.0 | 6.9; 11; 8.8 | 57 | 2.56 | **45** | 0.04; 0.3 | 2.7 |
| 125610461, 59 | without | 23,074 | 12.0, 9.9 | 9.8; **20.5; 13.6** | 90 | 2.64 | **24** | 2.8; 3.8 | 3.4 |
| | with | 21,992 | 12.8, 10.2 | **25; 264; 281** | 504 | 2.68 | **12** | 2.4; 4.6 | 4.6 |
| 68468782, 52 | without | 22,890 | 11.9, 10.2 | 9.4; 19; **14.1** | 96 | 2.58 | -15 | 0.2; 0.4 | 3.0 |
| | with | 22,186 | 12.5, 10.3 | 9.5; 18; **13.2** | 77 | 2.66 | -105 | 0.3; 0.7 | 3.3 |

In the second pair, both also missed the p99 of the reads that reach a node, and with the patches state was only **7.35** times the memory.

**The decision: the patches stay out.** They won one pair, lost one and tied one, and did 2 to 5% less for each core in all three. Their win is the only one of these runs under 10 ms in every 5 s,
but it had a thirtieth of its partner's steal time. So it may be the host's.

**Wrong guess:** that the build without them would show its wave. It had none: from second 35 on, its nodes took 10 to 12 cores in every 5 s. Its worst measured seconds were 21 to 25, just after the warm-up, when they still took 14.
From second 80 on no second had a p99 over 19 ms. The last two pairs measure mostly that start, which is the slowest part for both builds. Three full pairs with equal steal time could still favour the patches.

## Kafka Streams

`f5a2e81f`, with a release build of the nodes, on 16 cores. Flink ran on the other 16, with its files on tmpfs. All scores were right.

```
scripts/kafka-example payments --on rocksdb,tidemark --warm-up 20 --seconds 12 --paced-seconds 5 --depth N
```

| events, seed | store | records a second for each thread | CPU, µs a record: instance + nodes | GC, % | p99, ms | by the medians: thread (4), core (2), p99 (1.1) |
| --- | --- | --- | --- | --- | --- | --- |
| 10, 312448878 | RocksDB | 2,162, 2,145, 2,438 | 312.2, 312.1, 278.8 | 0.1 to 0.2 | 125, 117, 126 | |
| | Tidemark | 19,680, 18,870, 19,272 | 44.5 + 31.2, 49.2 + 32.2, 45.1 + 33.3 | 2.4, 2.2, 2.4 | 120, **133**, 130 | 8.91, 3.98, 1.04 |
| 100, 1068561630 | RocksDB | 5,769, 5,360, 5,328 | 148.5, 161.3, 153.6 | 0.2 | 134, 123, 114 | |
| | Tidemark | 25,360, 25,249, 25,434 | 46.1 + 23.2, 43.5 + 22.7, 43.6 + 23.5 | 2.3, 2.5, 2.4 | 133, **142**, 120 | 4.73, 2.29, 1.08 |
| 1,000, 1536386287 | RocksDB | 8,574, 7,855, 7,962 | 112.0, 131.2, 122.4 | 0.2 to 0.3 | 127, 251, 116 | |
| | Tidemark | **31,537**, 35,697, 32,799 | 41.3 + 10.3, 36.1 + 10.1, 38.3 + 11.0 | 2.3, 2.5, 2.7 | **152**, 127, 116 | 4.12, 2.48, 1.00 |

The medians meet every target. Bold marks a turn that misses against RocksDB's turn before it. With 10 events, a thread warned once of full tails.

## Flink

The same build. `scripts/flink-example compare --on tidemark,rocksdb,forst --runs 1 --seconds 20`, with the seeds 7934, 30155 and 12066. That is 1 GiB of state, which is only 4 times the memory.
Our time limit ended ForSt's third turn. A run has two or three checkpoints, so the slowest is no p99.

| | payments a second | for each core | slowest checkpoint, s | rescale to 90%, s |
| --- | --- | --- | --- | --- |
| Tidemark | 92,489, 99,678, 110,308 | 20,772, 22,331, 24,929 | 0.7, 0.7, 0.7 | 1.3, 2.8, 1.5 |
| RocksDB | 21,101, 18,879, 20,559 | 7,528, 6,935, 7,844 | 2.2, 2.0, 2.0 | 1.8, 1.6, 1.6 |
| ForSt | 20,068, 13,617 | 5,868, 4,543 | 15.1, 14.4 | 39.6, 36.2 |

After it had reached 90%, each of Tidemark's runs fell back for one second, to 43, 56 and 45% of the earlier rate. We did not look for the cause.

## Cached whole, and Flink at 10 GiB

`2921cf50`, with a release build and the same options, on 16 cores. The other 16 were compiling.

| `--state-megabytes 256`, seed 1313270113 | records a second for each thread | for each core | GC, % | p99, ms | a turn's last third over its first |
| --- | --- | --- | --- | --- | --- |
| RocksDB | 10,512, 10,026, 10,480 | 9,845, 9,465, 9,822 | 0.3 | 165, 149, 132 | 1.61, 1.79, 1.60 |
| Tidemark | 28,553, 30,539, 32,224 | 18,556, 20,278, 21,588 | 2.1, 2.4, 2.5 | 151, 126, 134 | 0.80, 0.90, 0.79 |

That is 2.91 times for each thread (target 2) and 2.06 for each core (1). Both are probably too high: within each turn of 12 s RocksDB sped up, and Tidemark slowed down. Repeat it with longer turns.

| `--state-mib 10240`, seeds 23408, 1337, 25464 | payments a second | for each core | slowest checkpoint, s | rescale to 90%, s |
| --- | --- | --- | --- | --- |
| Tidemark | 107,633, 142,745, 126,262 | 24,487, 30,105, 27,580 | 0.7, 0.8, 0.8 | 1.3, 1.5, 1.4 |
| RocksDB, once | 20,199 | 4,985 | 3.4 | 3.9 |

Here no rate fell back after the rescale. ForSt did not run.

## Against 0.1.0

`5876ec2e` with `--profile optimized`, and `2921cf50` from `scripts/build-optimized`, in turn. Both had only the feature `lab`. Each run held its rate, with no wrong answer or lost update.
The build is from before the return of back-pressure (`2a49a313`) and the last changes to the planner and to nodes without a disk. Their cost is not measured.

| `--cache-on-tmpfs --seconds 20` | seed | payments a core-second: old, new | ratio | read p99, ms: old, new | in the worst 5 s |
| --- | --- | --- | --- | --- | --- |
| `peak --scale 0.5 --warm-up 20` | 607588349 | 14,825, 25,401 | **1.71** | **12.9**, 5.2 | **22.8**, 5.3 |
| | 936452785 | 19,343, 21,086 | **1.09** | 5.5, 5.4 | 6.2, 5.5 |
| | 166496981 | 18,772, 25,463 | **1.36** | 5.5, 5.2 | 6.0, 5.3 |
| `spread --scale 0.25 --warm-up 15` | 607588349 | 13,300, 19,083 | **1.43** | 5.3, 5.1 | 5.6, 5.2 |
| | 936452785 | 13,765, 19,334 | **1.40** | 5.3, 5.1 | 5.4, 5.2 |
| | 166496981 | 14,303, 17,626 | **1.23** | 5.2, 5.2 | 5.3, 5.3 |

By the medians that is **1.35** and **1.39**, where the target is 2. In the old build's first turn the host kept the cores waiting for 256 s, against 1 and 3 s in its others, so 1.71 is too high.

## Failover

`failover --scale 0.75 --cache-on-tmpfs` on `2921cf50`, once, for its whole 4 minutes, with the seed 3661740524. The longest pause was **426 ms** (100), and the worst 5 s had a read p99 of **155 ms** (10).
The whole run's p99 was 7.5 ms. Misses made 317 GETs, and storage saw at most 1,819 GETs a second (2,000). No answer was wrong.

| the worst second's read p99, ms | in the first 10 s | in the next 10 s |
| --- | --- | --- |
| after the kill | 14 | 89 |
| after the freeze | 12 | 237 |
| after the return | 7 | 50 |

So the slow seconds come well after each event, and not while clients turn to the standby. Fills and compactions are a guess at the cause. Steal time was 0.5%, and 5% in its worst 5 s, whose place we did not keep.

## With back-pressure

`94c1e762`, from a plain `cargo build --release --locked`, one run after another on one machine. **Two of the three scenarios did not finish.**

### `cold-cache` at full scale: missed, and died

The command ended with status 137, which is SIGKILL, after second 199 of 280. That was 367 s after its start, and our time limit was 720. So there is no report, and no check of the final state.
Until then 224 million reads had been checked, and none was wrong. We kept only the end of the progress lines, which sample about every sixth second. A node died at second 55, and another was frozen from 160 to 190.

| seconds | sampled read p99, s (no pause should pass 3) |
| --- | --- |
| 79 to 119 | **10.0**, 0.86, 0.14, 0.87, 1.7, 0.54, 0.11, 0.14 |
| 125 to 159 | 0.15, 1.6, **3.9**, **3.6**, 0.48, 0.21, 1.4 |
| 164 to 187 | **3.1**, **8.7**, 1.7, **5.6**, **7.6** |
| 193, 199 | **11.8**, **17.0** |

No sample was under 10 ms, where reads should recover in 6 s. The wait was still rising, so 17 s is no bound, and shows no gain over an earlier build's 101 s.
The run used 26 of the 32 cores on average, preload included, so a shortage of CPU may be part of it.

### `zone-loss --cache-on-tmpfs` at full scale: died before its fault

It too ended with status 137, after 239 s of about 570 allowed. Its last progress line was second 51 of 260, and the zone was due to die at 60. The connections to two processes of the log had broken about 8 s before the end.
The last sample had 4,907 payments a second and a read p99 of **11.3 s**. Of 49 million reads checked, none was wrong. This says nothing about the loss of a zone.

**Our guess for both is that the machine ran out of memory. We recorded neither memory nor the kernel's log.** In `zone-loss`, the bucket and two cached copies of 32 GB are all on tmpfs.
`cold-cache` has no disk caches, so there something would have had to grow: the log, replaced files in the bucket, the workers or the nodes. A fault of the product is not ruled out.
Nor did we check whether the killed `cold-cache` left files on tmpfs or processes behind, which would have taken memory from all later runs.
Repeat each on a fresh machine, and record every process's memory and the use of tmpfs.

### The noisy job

`taskset -c 5-7 target/release/examples/noisy_job target/release/tidemark --cores 0-3 --quiet-core 4 --connections 64,1`, twice. Both runs missed the target. With no flood the quiet job's p99 was 2.7 and 2.5 ms.

| flood | connections | its MB/s | the quiet job's read p99, ms (10) | its longest read, ms |
| --- | --- | --- | --- | --- |
| gets | 1 | 48, 50 | 3.7, 4.3 | 9.4, 9.0 |
| | 64 | 20, 21 | 4.2, 4.0 | 6.1, 8.4 |
| batches | 1 | 60, 75 | 4.4, 4.2 | 6.3, 5.8 |
| | 64 | 19, 19 | 4.7, **18.4** | 8.8, 83 |
| scans | 1 | 540, 478 | 5.9, 5.4 | 8.4, 8.5 |
| | 64 | 750, 716 | **12.0, 11.8** | 27, 27 |
| writes | 1 | 361, 368 | **10.1, 14.9** | 23, 48 |
| | 64 | 348, 300 | **100, 607** | 140, 650 |

The quiet job got all its writes done. It held its rate of reads too, except for **95.5%** in the second run beside 64 connections of writes.
`status` called its reads slow beside that flood both times, and in none of the five other cases over 10 ms.

### Half the peak

`peak --scale 0.5 --cache-on-tmpfs --seconds 20 --warm-up 20`, once, with the seed 537996878, met every target that it measured. The read p99 was 5.4 ms, in the worst 5 s too, and the longest pause 24 ms.
It held its rate, with no wrong answer or lost update. So back-pressure did not harm its latency, which was 5.2 to 5.4 ms before.
It did 21,082 payments a core-second. The 21,086 to 25,463 above are of an optimized build, so this does not give back-pressure's cost in CPU.

## Not run

For lack of time: the full `peak` on a build after `3bec9320`, `rolling-restart`, a tick of 8 ms, a snapshot under `peak`, `--against rocksdb`, `operators`, and the full `compaction-debt`, `rebalance` and `cold-cache-with-room`.
