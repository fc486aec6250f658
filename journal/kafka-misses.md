# What stops Kafka Streams short of its speed targets?

The ratios to RocksDB here are of earlier builds. [Another entry](clients-against-rocksdb.md) has the current ones.

**The problem.** Payments with 1,000 events a card ran at [3.0 times RocksDB](third-speed-levers.md#kafka-streams) for each thread, where the target is 4.
`operators` had never run with equal memory and state of 8 times that, where each job should match RocksDB and the median should be 2 times.

**The answer.** With the first five levers, payments later ran at [4.1 times RocksDB](../docs/performance.md#kafka-streams) on a quiet machine. Two operators were slower than RocksDB when last measured,
and 11 have not run. All runs here shared the machine and its disk, at a load of about 50 to 90 unless they say otherwise.

## Payments with 1,000 events a card

`payments --on tidemark --depth 1000 --node-count 1 --remote-dir TMPFS`, with the client of `ac44d731`. RocksDB did not run beside it. All 10.3 million scores were right.

| run | thousands a second for each thread | instance's CPU, µs a record | waits for reads, µs a record |
| --- | --- | --- | --- |
| plain | 25.9, 28.6, 24.8, 28.2 | 34 to 36 | 0.1 |
| partly under a profiler | 25.2, 21.8, 25.7 | 35 to 39 | 0.4 |

There are only 13,080 cards, so the client caches nearly all of their newest events. **The limit is the stream thread's own work,** and no longer a wait for a node.
Its wall time, from 7,056 samples:

| part | % |
| --- | --- |
| our three writes, into the tail and the cache | 16 |
| reading the ten events | 16 |
| Kafka's producer, of which 6 wake its sender | 15 |
| deciding what to prefetch | 11 |
| waiting for Kafka's commits | 8 |
| looking up the id and the profile | 8 |
| Kafka's consumer | 4 |
| our part of a commit | 3 |
| the rest: Streams, the job and our wrappers | 19 |

Four times RocksDB's 8,400 needs about a fifth less time, which is two fifths of our parts. No single one is that large. The [floor](third-speed-levers.md#kafka-streams) was 62,000 to 75,000 a second.
Not tried: sampling a read's depth less often (2% of the time), not caching that a new id is absent (about 5%), and larger batches in the producer (6%).

## The levers

**The timings of these five were lost, and were not repeated. So what each gains in rate is not known.**

| commit | change | what had shown the need | test of its effect |
| --- | --- | --- | --- |
| `b40bc747` | A cached range's memory accesses overlap. | Misses of the processor's cache in a profile | none |
| `6ac7b7e4` | Prefetch reaches further while most keys are cached. | The few absent keys were asked for too late. | `PrefixReadCostTest` |
| `3508722a` | A queue is read ahead by up to 1 MiB. | A punctuator waited for each 128 KiB. | `ReadAheadTest` |
| `5d0e5947` | A span drops unread rows in place of growing. | Grown spans pushed other keys out. | none |
| | Batched gets load no filter of prefixes. | It answered none, and took half of the filters' room. | `OwnerFilterTest` |

## Operators with state of 8 times the memory

`operators --equal-megabytes 171 --node-count 1 --timed-percent 25 --remote-dir TMPFS`, with the same client, once each and two at a time. All outputs were equal.
RocksDB builds 90% of its state through the page cache, and then restarts with direct reads.

| job | thousands a second: RocksDB, Tidemark | ratio | CPU, µs: RocksDB, instance + node | waits for 1,000 events | tails full |
| --- | --- | --- | --- | --- | --- |
| `timers` | 76.3, 49.1 | **0.64** | 45.9, 28.1 + 24.5 | 0.2 | 22% |
| `windows-on-close` | 19.5, 13.2 | **0.68** | 75.2, 62.5 + 49.1 | 2.4 | 3% |
| `list-field`, which opts in | 8.4, 11.3 | 1.35 | 171.6, 77.3 + 69.8 | 5.5 | 18% |
| `suppress` | 21.7, 38.6 | 1.78 | 114.3, 94.2 + 21.6 | 0.2 | 0% |
| `prefix-scan` | 3.0, 6.2 | 2.08 | 311.8, 58.1 + 116.2 | 2.6 | 0% |
| `timeouts` | 5.5, 13.7 | 2.47 | 218.5, 48.0 + 72.5 | 0.6 | 4% |
| `tumbling` | 23.9, 63.2 | 2.64 | 85.4, 40.9 + 19.6 | 0.0 | 3% |
| `hashed-key`, which opts in | 4.1, 13.5 | 3.30 | 203.3, 46.6 + 46.6 | 3.6 | 3% |
| `avro-field` | 7.9, 26.0 | 3.31 | 123.7, 32.2 + 40.5 | 0.2 | 12% |
| `chained-key` | 5.6, 21.5 | 3.88 | 192.8, 32.5 + 54.3 | 0.5 | 18% |
| `sweep` | 8.1, 34.5 | 4.23 | 133.1, 36.2 + 43.8 | 1.7 | 11% |
| `composite-key` | 6.8, 29.6 | 4.37 | 152.7, 30.1 + 42.1 | 0.2 | 3% |
| `retention` | 9.7, 43.6 | 4.50 | 130.8, 26.4 + 36.7 | 0.1 | 31% |
| `aggregate` | 6.8, 30.6 | 4.52 | 146.9, 39.2 + 38.5 | 0.1 | 4% |
| `time-bucket` | 10.5, 49.0 | 4.67 | 113.3, 31.8 + 28.1 | 0.1 | 23% |
| `hashed-chain`, which opts in | 2.4, 11.6 | 4.84 | 286.2, 62.7 + 57.4 | 4.3 | 2% |
| `protobuf-field` | 4.2, 32.3 | 7.69 | 176.5, 30.5 + 35.0 | 0.1 | 9% |
| `sessions` | 3.0, 25.4 | 8.61 | 359.0, 64.0 + 49.5 | 0.2 | 3% |
| `json-field` | 2.6, 31.4 | 11.92 | 217.1, 31.0 + 44.2 | 0.1 | 8% |
| `deduplicate` | 2.9, 60.7 | 20.73 | 360.1, 28.5 + 19.6 | 0.0 | 9% |

**That is 20 of the 34 jobs, and none of the joins.** The median of those that do not opt in is 4.2. A busy disk hurts RocksDB's single reads most, so it flatters us:
`json-field` and `avro-field` do much the same, yet RocksDB's rates differ threefold.

From the misses' counters, which include building the state, we inferred:

- **`timers`** writes and reads in the order of its keys, which suits RocksDB. Our tails were full for 22% of the time, with 43 MiB in the client, and reads waited only 7.5 s. So flushes hold it back.
- **`windows-on-close`** waited 74 s for reads, with 10,849 misses, where `tumbling` has the same windows and hardly waits. So [its emissions' lookups](kafka-time-index.md#measured) still hold it back.

### Three more jobs

The same command at `3bec9320`, at a load of 80 to 240, with `--timed-percent 10` for the join. The outputs were equal. They took 12, 40 and 42 minutes, so the other 11 were not run.

| job | thousands a second: RocksDB, Tidemark | ratio | CPU, µs: RocksDB, instance + node | waits for 1,000 events | tails full |
| --- | --- | --- | --- | --- | --- |
| `stream-table-join` | 6.8, 14.1 | 2.07 | 150.9, 39.5 + 20.8 | 0.2 | 0% |
| `sliding-on-close` | 1.4, 4.9 | 3.59 | 383.9, 85.3 + 89.3 | 5.2 | 0% |
| `sessions-on-close` | 0.6, 6.6 | 11.15 | 644.4, 90.4 + 104.9 | 1.2 | 2% |

With them the median is 4.1.

## The two misses' profiles

Tidemark alone, at `3bec9320` and a load of 60 to 150. Each column has about 7,600 samples of the stream threads' wall time, from 40 s late in the run.

| part, % | `timers` | `windows-on-close` |
| --- | --- | --- |
| waiting for room in the tails | 9 | 0 |
| reading a queue's pages; waiting for an emission's index and rows | 7 | 16 |
| waiting for other reads | | 20 |
| our writes and cached reads | 20 | 8 |
| waiting for Kafka's flushes and commits | 17 | 15 |
| the rest: Kafka's clients, Streams and the job | 47 | 41 |

**`timers`** has no single cause. Reads and room together are a sixth of its time. Its ceiling is the tail: 32 MiB that turn over in about half a second allow some 120,000 events a second, where RocksDB did 76,000.

**`windows-on-close`** closes 450,000 windows of a task at once, in the order of their keys.

- **The node read a block from its disk once for each get,** though about nine neighbouring gets of a request want the same one.
- **An emission that fails to commit is a cliff.** In this run one did, probably since it outlasted the transaction's 10 s. Its thread then spent about 30 s preparing the second attempt, with one request of 256 keys at a time.

| lever | by itself | kept |
| --- | --- | --- |
| Neighbouring gets share a block's read. | 1,000 sorted gets take under 100 reads, in a test. In one pair of runs at once with 400 MiB of state, the node took 62 µs an event against 72. Their rates were 2,500 and 2,600 at a load of 190, so **no gain in rate is shown.** | yes |
| [A flush that the owner calls urgent overlaps the running one.](alternatives/urgent-flushes.patch) | `timers` did 6,200 against 5,700 with 16 MiB, and 2,000 against 2,100 with 2 MiB. At a load of 180 to 240 the tails were hardly ever full, so **that measures nothing.** By estimate it shortens a write's stay by up to a third, for more small runs. | no |
| A read's depth is sampled once in 31 reads, not in 7. | Not timed. Sampling is 3.3% of a payment's CPU on the stream thread, so it could save 2.5%, and prefetch would adapt four times as slowly. | no |
| The second attempt has several requests under way. | Not built. | |

**What stops us is not shown to be a limit of the design.** RocksDB keeps such windows in the order of time and scans them, where we look each row up, so some gap will stay. The next step is to time these two jobs on a quiet machine.
