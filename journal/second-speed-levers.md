# What the second set of speed changes gave together

**The problem.** The changes since [the first four](first-speed-levers.md) were each timed on a busy machine, where tails and rates mean little.
These runs had a virtual machine with 32 AMD EPYC cores and 128 GiB to themselves. They do not separate one change's gain from another's.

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
