# What the second set of speed changes gave together

**The problem.** The changes since [the first four](first-speed-levers.md) were each timed on a busy machine, where tails and rates mean little.
These runs had a virtual machine with 32 AMD EPYC cores and 128 GiB to themselves. They do not separate one change's gain from another's.

**The result.** The full `peak` got far worse: its read p99 was 30 s. At smaller scales the Rust job does 1.17 times the work of 0.1.0 for each core, where the target is 2.
Kafka Streams runs at 3.3 to 5.1 times RocksDB's rate, where the target is 4.

## The payments job in Rust

Old is `5876ec2e` with `--profile optimized`, and new is `7f0cd81a` from `scripts/build-optimized`. Both were built by Rust 1.95.0 with `--locked --no-default-features --features lab`.
Every run had `--cache-on-tmpfs`, held its rate over the whole run, and had no wrong answer or lost update. Times are in ms. Only the new build reports steal time.
The runs are in the order in which they were made, except that `failover` came before `spread`.

| | seed | payments a core-second | cores: nodes, workers | read p99; worst 5 s | longest wait | control's p99 | steal, %; worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| full `peak`, 5 minutes, new | 1785076180 | 19,788 | 14.36, 11.18 | **30,015; 55,837** | 58,196 | 6.7 | 0.05; 0.22 |
| `peak --scale 0.5`, old | 1444495923 | 20,433 | 6.06, 6.30 | 5.4; 5.8 | 63 | 0.9 | |
| new | 521488535 | 23,350 | 5.29, 5.52 | 5.3; 5.4 | 26 | 1.1 | 0.03; 0.05 |
| old | 3951404454 | 20,760 | 6.02, 6.14 | 5.4; 5.5 | 16 | 0.9 | |
| new | 2082528449 | 24,127 | 5.10, 5.36 | 5.3; 5.3 | 25 | 1.0 | 0.02; 0.03 |
| old | 2046442009 | 19,754 | 6.24, 6.54 | 5.4; 5.7 | 58 | 1.1 | |
| new | 365022109 | 23,875 | 5.15, 5.43 | 5.3; 5.3 | 20 | 1.0 | 0.02; 0.03 |
| `spread --scale 0.25`, old | 1912754531 | 15,057 | 4.59, 3.79 | 5.2; 5.2 | 27 | 0.7 | |
| new | 4012483118 | 17,442 | 4.02, 3.22 | 5.2; 5.3 | 22 | 0.7 | 0.02; 0.02 |
| `failover --scale 0.75 --seconds 120`, new | 3808165245 | 12,946 | 12.28, 9.66 | 7.7; **54** | **377** | 2.4 | 0.03; 0.11 |

The pairs had `--seconds 40 --warm-up 25`. Time ran out before two more pairs of `spread`, a second full `peak`, and `zone-loss`. A real disk, RocksDB and a tick of 8 ms were not run.

### The gain is 1.17, and we expected 1.3

The pairs of `peak` gave 1.14, 1.16 and 1.21, and the one of `spread` 1.16. [A busy machine](packed-reads.md) had shown 1.25 to 1.36.
The first four changes had shown 1.23, but a busy host slowed the old build then: its median was 18,012, and is 20,433 here. The new build's went from 22,179 to 23,875.
Those are different machines, so what the second set gained by itself is not known. A payment takes 42 µs, and the target needs 24.

### The full peak: some reads wait for a minute

This is one run, and **its cause is not known**. 0.1.0 had a p99 of 12, 54 and 75 ms on another such machine. Only these figures were kept:

- In 252 of 320 seconds the read p99 was over 10 ms. It was 50 s at second 104, and highest at second 175, with 57 s. The worst 5 s committed 0.934 of the rate.
- Nodes, workers, the stand-ins (3.5) and the checker (1.5) took 30.5 of the 32 cores.
- **Reads missed the disk caches,** which have 64 GB for 32 GB of state. Misses had made 140,120 GETs by second 104 and 240,462 by second 183, which is 1,270 a second. The worst 5 s had 0.0014 for each read.
- Rows in memory came to 8.5 GB, so the state was only 3.8 times that, where the scenario wants 8. The nodes stayed within `--memory`, and compaction debt fell.

The rate held overall, so probably a few tasks fell behind while the rest kept up. Our guess is that they waited for GETs, because filling or admitting new files does not keep up on a full machine.
[Filling](filling-a-disk.md) and the priority of background threads both changed in this set, and neither was tried at full scale. The next run should keep `--series`, and compare
`miss_gets`, `fill_left_bytes` and `disk_wanted_bytes` for each node from the first second.

### Failover

Twelve seconds had a read p99 over 10 ms. The node was killed at about second 35, and another froze at about 80.

| second | 1 | 40 | 41 | 42 | 43 | 75 | 85 | 87 | 91 | 96 | 105 | 137 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| read p99, ms | 199 | 13 | 10 | 166 | 26 | 12 | 20 | 10 | 78 | 141 | 10 | 11 |
| `standbys_without_disk_cache` | 0 | 114 | 193 | 193 | 199 | 0 | 658 | 967 | 984 | 997 | 139 | 0 |
| `miss_gets` so far | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 30 | 31 |

The first second is in the warm-up. The other long waits came 7 to 16 s after a fault, while new standbys filled. No read waited for a GET then, and the control's p99 stayed at 2 or 3 ms.
That points at the fill's cost in the nodes, but no run with a limited fill was made to show it. Earlier builds paused for 0.7, 0.7 and 3.1 s.

## Kafka Streams

At `dbafacd5`, with a release build of the nodes. Its Java client has frames, the owner's filter, and its cache and tail off the heap. It does not [poll ahead](kafka-payments.md#polling-ahead) yet.

```
scripts/kafka-example payments --on rocksdb,tidemark --warm-up 15 --seconds 15 --paced-seconds 5
```

The other three runs had `--seconds 9 --paced-seconds 4`, and `--state-megabytes 256`, `--depth 1000` or `--depth 10`. Each run has three turns on one seed. All 15.8 million scores were right.

| run | store | records a second for each thread | CPU, µs a record: instance + nodes | GC, % | p99, ms | last third over first |
| --- | --- | --- | --- | --- | --- | --- |
| 100 events, seed 1670460305 | RocksDB | 6,398, 4,936, 5,315 | 139.5, 203.5, 163.3 | 0 | 129, 116, 115 | 0.87, 0.86, 1.10 |
| | Tidemark | 20,280, 18,138, 19,359 | 46.5 + 23.4, 49.7 + 25.7, 42.8 + 24.2 | 4, 4, 5 | 128, 119, 122 | 1.02, 0.99, 1.08 |
| cached whole, seed 900074271 | RocksDB | 13,901, 13,614, 14,084 | 78.2, 79.4, 76.4 | 0 | 152, 134, 160 | 1.06, 1.18, 1.07 |
| | Tidemark | 35,733, 36,696, 37,734 | 37.3 + 6.1, 34.7 + 5.8, 33.5 + 5.9 | 4, 5, 5 | 118, 120, 123 | 0.96, 0.92, 0.91 |
| 1,000 events | RocksDB | 10,179, 8,583, 8,866 | 95.8, 113.8, 109.3 | 0 | 156, 113, 116 | 1.08, 1.20, 1.28 |
| | Tidemark | 29,575, 30,161, 29,005 | 38.9 + 12.1, 38.2 + 11.0, 38.5 + 11.3 | 4, 4, 4 | 120, 131, 137 | 0.92, 0.94, 1.02 |
| 10 events | RocksDB | 2,457, 2,769, 2,721 | 302.5, 271.2, 270.6 | 0 | 133, 117, 132 | 1.00, 1.19, 0.91 |
| | Tidemark | 13,583, 13,923, 15,305 | 52.0 + 43.1, 45.2 + 47.5, 47.9 + 35.6 | 4, 4, 4 | 147, 124, 115 | 1.25, 0.82, 1.19 |

The last two runs' seeds were random too, but were not kept. Those two shared the machine with three runs of `wipe`, and each logged that its tails had been full.
The host kept the cores waiting for 6 s in all four together.

| over RocksDB, by the medians | for each thread (target 4) | for each core (2) | p99 (1.1) | [before](kafka-payments.md): thread, core |
| --- | --- | --- | --- | --- |
| 10 events | 5.12 | 2.92 | 0.94 | 5.6, 2.7 |
| 100 events | **3.64** | 2.34 | 1.05 | 3.1, 1.6 |
| 1,000 events | **3.34** | 2.19 | **1.13** | 3.2, 1.7 |
| cached whole (targets 2 and 1) | 2.64 | 1.93 | 0.79 | 1.0 and about 1, on a busy machine |

**Less garbage saved CPU, but hardly raised the rate with 100 events.** Collection fell from between 21 and 33% to 4 or 5%. The benchmark rounds that, so a 5 may be on either side of the target.
The threads waited 22 µs a payment for reads over that whole run, and a payment took them 52 µs in the timed part. Only 172 reads missed, so those are waits for prefetches that came late.
With state that is cached whole they waited 3 µs of 27.

The run of 30 minutes, the floor in memory and `operators` were not repeated.

## A wipe and a rolling restart

With the same build and `--cache-on-tmpfs`. Each scenario's three runs ran at once. All met every target of their scenario, with no wrong answer or lost update.

| `wipe --seconds 330`: seed | steady after, in downloads (1.25) | first task after (0.25) | control's p99, ms | steal, % |
| --- | --- | --- | --- | --- |
| 3194054086 | 1.119 | 0.242 | 2.3 | 0.0 |
| 281766590 | 1.128 | 0.239 | 1.7 | 0.0 |
| 3613435521 | 1.133 | 0.194 | 1.8 | 0.0 |

So the job does become steady, which [the busy machine](filling-a-disk.md#measured) could not show.

| `rolling-restart --scale 0.1 --link 150MB --seconds 150`: seed | longest pause, ms (250) | read p99 in the worst 5 s (10) | control's p99 | steal, % |
| --- | --- | --- | --- | --- |
| 3380697427 | 35 | 5.8 | 1.0 | 0.1 |
| 3526866229 | 36 | 5.8 | 0.8 | 0.1 |
| 2657334740 | 27 | 6.1 | 0.8 | 0.1 |
