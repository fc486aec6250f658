# What the third set of speed changes gave together

Unless noted, these runs had a virtual machine with 32 AMD EPYC cores and 128 GiB to themselves. They do not separate one change's gain from another's.
[The second set](second-speed-levers.md) has the figures before, and [full-peak.md](full-peak.md) the runs that looked for the cause of the long waits. Figures in **bold** miss their targets.

## The payments job in Rust

Old is `5876ec2e` with `--profile optimized`, and new is `2531ec0b` from `scripts/build-optimized`. Both had `--locked --no-default-features --features lab`.
Every run had `--cache-on-tmpfs`, held its rate, and had no wrong answer or lost update. Each pair ran in turn, the old build first. Times are in ms.

| | seed | payments a core-second: old, new | ratio (target 2) | cores of nodes + workers: old, new | read p99 in the worst 5 s: old, new | control's p99: old, new |
| --- | --- | --- | --- | --- | --- | --- |
| `peak --scale 0.5 --seconds 20 --warm-up 20` | 68903331 | 15,051, 26,534 | **1.76** | 8.84 + 7.94, 4.94 + 4.58 | 64.5, 5.3 | 4.5, 0.9 |
| | 1235226780 | 17,306, 20,988 | **1.21** | 7.54 + 7.05, 6.15 + 5.88 | 7.4, 5.7 | 1.9, 1.4 |
| | 225964947 | 16,688, 24,350 | **1.46** | 7.88 + 7.25, 5.39 + 4.98 | 7.4, 5.3 | 2.4, 1.1 |
| `spread --scale 0.25 --seconds 20 --warm-up 15` | 1007813303 | 13,411, 20,068 | **1.50** | 5.26 + 4.16, 3.65 + 2.64 | 5.5, 5.2 | 0.9, 0.7 |
| | 1547327577 | 12,817, 19,338 | **1.51** | 5.52 + 4.33, 3.75 + 2.78 | 5.7, 5.3 | 0.9, 0.7 |
| | 2862232434 | 13,482, 18,429 | **1.37** | 5.30 + 4.07, 3.91 + 2.94 | 5.4, 5.2 | 0.8, 0.7 |

The host was busy at first, which probably inflates the 1.76. The old build did 20,433 on the last such machine, and the build of that time 23,875. So the new figure is hardly higher by itself.

### The full peak

One run of 5 minutes, with the seed 3801621767. Its read p99 was 9.3 ms over the whole run, and **799 ms in the worst 5 s**, where the target is 10.

- Seconds 21 to 32, just after the warm-up, were all over 10 ms, and one read waited 1.8 s. Compactions then wrote 325 MB/s against a usual 200, and nodes took up to 16 cores. So [the wave](waves.md) is still there.
- Of the other 288 seconds, 17 were over 10 ms, and none over 20.
- Nodes took 11.8 cores, workers 10.1, the stand-ins 3.7 and the checker 1.4. That is 23,017 payments a core-second. Steal time was 0.04%, and the control's p99 3.0 ms.
- Misses made 86 GETs.
- It also missed: p99.9 (193 ms), the p99 of reads that reach a node (just over 10 ms), the commits' worst 5 s (922 ms), the growth of debt (12 MB), and state over memory (7.6).

### A lost zone and a rebalance

One run each, with a release build on 26 cores. The compiler was running, and steal time was 15 and 6%, so the times are probably too high.

| | seed | |
| --- | --- | --- |
| `zone-loss --scale 0.5 --seconds 120` | 1921826213 | Surviving tasks paused for **341 ms** (250). No read waited for a GET, and 0.034 of the bytes crossed zones (0.05). |
| `rebalance --scale 0.5 --seconds 60` | 19826688 | The moves' p99 was **1.16 s** (1), and the longer recovery took **8 s** (5). |

Not run: those two and `failover` at full scale, `compaction-debt`, `deep`, `cold-cache-with-room`, and a tick of 8 ms.

## Against RocksDB, on a real disk

These ran on a machine whose cores and disk other work shared, at a load of 17 to 70. So the tails say little. The build is `bacd83cc`, from
`RUSTFLAGS=-Ctarget-cpu=native scripts/build-optimized --no-default-features --features peers`. The profile does not reach RocksDB's C++. No answer was wrong.

| `--scale 0.05 --against rocksdb --seconds 20 --warm-up 10` | first seed | payments a core-second | RocksDB's | ratio | read p99, ms | RocksDB's |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` (target 2) | 2358765868 | 18,183, 19,212, 18,824 | 10,902, 11,063, 10,809 | **1.67, 1.74, 1.74** | 8.6, 7.5, 7.8 | 12, 18, 91 |
| `spread --node-count 6` (1.2) | 4186912584 | 15,100, 13,849, 14,186 | 18,356, 14,727, 16,363 | **0.82, 0.94, 0.87** | 60, 729, 47 | 8, 14, 1,114 |

RocksDB does nearly the same work in both rows, yet was far slower in the first, while the machine was busier. So that row's ratio may be too high.

`bench shapes --draws 12 --parallel 3 --scale 0.5 --seconds 10 --against rocksdb` drew the seed 1247111477. The ratios were 0.44, 0.45, 0.56, 0.99, 1.01, 1.05, 1.10, 1.12, 1.54, 3.77, 6.39 and 8.78.
That is a median of **1.05** and a worst of **0.44**, where the targets are 1.5 and 0.8. The worst reads values of 40 KB. Nine draws had a p99 over 10 ms.

## Without a disk, at full scale

`tidemark bench cold-cache`, once, with a release build from just after `45c1ca93`, plus `df4f58de`. The seed was not kept. It offers 379,000 payments a second.

| second | 7 | 29 | 51 | 57, a node has died | 100 | 123 | 158 | 173, another is frozen | 190 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| thousands of payments | 88 | 233 | 416 | 241 | 527 | 426 | 363 | 401 | 371 |
| read p99, s | 6.6 | 28 | 50 | 52 | 94 | **101** | 0.9 | 11.7 | 0.3 |

So it is behind from its first second, before any fault. No answer was wrong up to second 190 of 280. **The run ended there, and we do not know why:** only its lines of progress were kept.

## Kafka Streams

At `bacd83cc`, with a release build, on 16 of the cores. The noisy job below ran on the others.

```
scripts/kafka-example payments --warm-up 15 --seconds 9 --paced-seconds 4 --depth 100
```

| run | store | records a second for each thread | CPU, µs a record: instance + nodes | GC, % | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 100 events, seed 713478751 | RocksDB | 7,160, 5,355, 4,596 | 123.7, 166.5, 212.5 | 0.2 | 135, 126, 112 |
| | Tidemark | 27,298, 25,069, 26,210 | 38.6 + 21.7, 42.8 + 21.4, 39.5 + 22.7 | 2.1, 1.9, 2.0 | 121, 133, 118 |
| | in memory | 75,367, 61,993 | 20.9, 24.2 | 12.8, 11.6 | 135, 113 |
| 1,000 events, seed 1151641053 | RocksDB | 8,443, 5,660, 8,472 | 125.9, 173.2, 130.5 | 0.2 to 0.3 | 138, 125, 142 |
| | Tidemark | 23,967, 26,639 | 54.4 + 17.3, 48.0 + 11.4 | 2.0, 2.1 | 126, 129 |

A time limit cut off each run's last turn. By the medians, Tidemark has 4.9 and **3.0** times RocksDB's rate for each thread, where the target is 4. For each core it has 2.7 and 2.0 times, where the target is 2.

## Flink

The same build. One run each of `scripts/flink-example run --seconds 40 --on BACKEND --state-mib N --parallelism P tidemark.shards=S`, with all files on tmpfs.
Up to five ran at once, and the host kept the cores waiting for 443 s in all, so these are rough.

| backend | MiB, parallelism, shards | loaded in, s | payments a second | for each core | cores: Flink + nodes | checkpoint, s: median, slowest | after a rescale, s: first payment, 90% of the rate |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Tidemark | 10,240, 4, 16 | 60 | 143,883 | 20,527 | 4.3 + 2.7 | 0.7, 1.0 | 1.6, 11.4 |
| Tidemark | 10,240, 4, 128 | 32 | 137,468 | 18,523 | 5.0 + 2.4 | 0.6, 0.7 | 1.1, 3.3 |
| RocksDB | 10,240, 4 | 62 | 29,928 | 5,924 | 5.1 | 2.5, 3.1 | 8.2, 8.7 |
| ForSt | 10,240, 4 | not done in 455 s | | | | | |
| Tidemark | 4,096, 2, 8 | 28 | 95,329 | 23,200 | 2.5 + 1.6 | 0.5, 0.6 | 1.3, 1.4 |
| Tidemark, sync | 4,096, 2, 8 | 27 | 42,215 | 16,716 | 1.8 + 0.8 | 0.6, 0.6 | 0.9, 10.0 |
| Tidemark | 1,024, 2, 8 | 15 | 51,412 | 16,990 | 1.9 + 1.1 | 0.6, 0.7 | 1.8, 1.8 |
| RocksDB | 1,024, 2 | 10 | 15,726 | 6,318 | 2.5 | 2.0, 2.4 | 1.9, 1.9 |
| ForSt | 1,024, 2 | 71 | 12,116 | 4,394 | 2.8 | 12.7, 16.7 | 38.9, 40.9 |

## A noisy job

The same build, twice: `noisy_job target/release/tidemark --cores 0-3 --cache-dir /dev/shm`. **Both runs missed [the target](noisy-job.md).** Alone, the quiet job's read p99 was 2.2 and 2.3 ms.

| flood | connections | its MB a second | the quiet job's read p99, ms | the share of its writes that it got done |
| --- | --- | --- | --- | --- |
| gets | 1 | 55, 67 | 7.3, 2.4 | 1, 1 |
| | 64 | 152, 178 | 19.4, 14.3 | 1, 1 |
| batches | 1 | 65, 68 | 4.9, 5.4 | 1, 1 |
| | 64 | 1, 1 | 16.3, 19.1 | 1, 1 |
| scans | 1 | 553, 646 | 3.3, 2.3 | 1, 1 |
| | 64 | 1, 1 | 225, 80 | 1, 1 |
| writes | 1 | 327, 414 | 9.9, 10.3 | 0.85, 1 |
| | 64 | 356, 404 | 31, 69 | 0.51, 0.62 |

It always held its rate of reads. With 64 connections, the floods of batches and scans were hardly served at all, which we have not looked into.
