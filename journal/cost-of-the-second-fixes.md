# What did the fixes since c591417b cost?

Each machine was virtual, with 32 AMD EPYC cores and 128 GiB, and ran only what is named here. The two commits took turns, three times each. No answer was wrong. We tuned nothing.

## The Rust job

`tidemark bench peak --scale 0.5 --cache-on-tmpfs --seconds 20 --warm-up 20 --seed 607588349`, from `scripts/build-optimized` with only the feature `lab`.

| | `c591417b` | `9b50bc4b` | by the medians |
| --- | --- | --- | --- |
| payments a core-second | 24,611, 25,517, 23,380 | 24,529, 24,457, 22,219 | 0.99, within the noise |
| read p99, ms | 5.28, 5.21, 5.28 | 5.21, 5.28, 5.47 | 1.00 |
| PUTs a second | 437, 428, 442 | 647, 675, 676 | **1.54** |
| the report's cost of storage, $ a month | 6,224, 6,918, 7,222 | 10,479, 11,004, 10,792 | **1.56** |
| the whole command, preload included, s | 128, 116, 117 | 135, 126, 144 | **1.15** |

The PUTs fit [the spares](spare-manifest.md): a flush takes three where it took two.

## Kafka Streams and Flink

Side by side on 16 cores each, with release builds of the nodes.

```
scripts/kafka-example payments --on tidemark --turns 1 --depth 100 --warm-up 20 --seconds 12 --paced-seconds 5 --seed 1068561630
scripts/flink-example run --on tidemark --runs 1 --seconds 20 --seed 7934
```

| | `c591417b` | `3e935fd2` | by the medians |
| --- | --- | --- | --- |
| Streams: records a second for each thread | 27,360, 26,736, 28,262 | 23,365, 23,376, 22,983 | **0.85** |
| for each core | 16,635, 15,405, 16,949 | 16,386, 16,797, 16,989 | 1.01 |
| waits for reads of `events`, s | 11.6, 12.5, 11.8 | 21.0, 19.6, 20.2 | **1.7** |
| Flink: payments a second | 113,669, 117,978, 116,415 | 110,878, 108,421, 109,258 | **0.94** |
| for each core | 23,634, 24,777, 24,965 | 24,883, 24,326, 24,448 | 0.99 |

A Streams thread does the same work and waits longer. Our guess is the end of polling ahead; we did not measure that change alone.

The manual's tables against RocksDB and ForSt are from `32b34aaa`, by the same commands with `--depth 10` and `1000`. With 10 events a card, a thread's median is 13,580 records a second.
It was 19,272 [on another machine](final-figures.md#kafka-streams), where RocksDB was as fast as here, so that job has lost about 30%.
