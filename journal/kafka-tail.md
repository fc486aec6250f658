# What limits a Streams job whose state is far larger than its memory?

**The decision.** The tail, so it is kept once. The Java overlay is a ring of numbers that point into the tail's packed records. Tails may take three quarters of the
memory, and when they pass half the next flush is asked for before the last has ended.

**The problem.** The first runs of `scripts/kafka-example operators` were to show the cost of reads. With 32 MiB, an aggregate, a tumbling window and a lookup by a
field all ran at 21,000 to 24,500 events a second, 0.3 to 0.4 of RocksDB's rate, with under one wait in 2,000 events. The log said that the tails were full.
A write stays in memory until the floor passes it, most of a second with storage at 20 to 200 ms. It was kept as six objects and again packed: 1,150 bytes for a row of 450.

## The options

| option | bytes for that row | |
| --- | --- | --- |
| As it was | 1,150 | |
| Keep the objects, and pack them again if they must be resent | 680 | Not built. Small rows would gain little. |
| **Keep the packed record, and index it (chosen)** | 490 | The aggregate went from 24,300 to 58,900, and the window from 24,500 to 49,700. |
| Drop the tail once it is applied, and replay Kafka after a failover | 0 | Not built. A standby could no longer answer at once. |

## How

- **The hash table's chains run through the ring,** from newer to older, as in deflate's. A chain ends where it leaves the ring, so the floor's rise costs no deletes.
- **A write of the open transaction has its own copy.** At the commit it is pointed at the record in the same place, if that has its key and length.
- **A range across prefixes** merges the new writes into one sorted array. A store that is never scanned has none.
- **A stalled thread waits for room,** and not in a paused poll, which took its whole 100 ms however soon the flush ended.

**The cost.** While storage is away, caches shrink to a quarter of the memory, and not to a half. A read of a row that is only in the overlay copies it.

## Why known ranges had slowed the example job

Three builds ran `scripts/kafka-example throughput --only tidemark --events 600000 --runs 2` at once, under a profiler. The machine was too busy for their rates to mean much.

| | CPU for each event, µs | samples: in all | collecting garbage | in `Partition.put` |
| --- | --- | --- | --- | --- |
| before known ranges | 82, 84 | 15,984 | 1,715 | 264 |
| with them | 104, 108 | 18,861 | 2,748 | 716 |
| with them and this overlay | 83, 85 | 15,780 | 1,442 | 923 |

The first design had one map, which was both the overlay and the cache. Known ranges made them two. So each write searched both, and left two sets of objects for the
collector to trace and copy. The second set is now gone. The second search is not: a store that is wholly known is one tree of spans, and a write there is a search of it.
The stream threads still take a fifth more than before known ranges, so a job that has cores to spare has not got all of its rate back.
