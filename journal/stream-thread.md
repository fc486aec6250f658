# What keeps Streams' operators below a cached RocksDB?

The ratios to RocksDB here are of earlier builds. [Another entry](clients-against-rocksdb.md) has the current ones.

**The problem.** The target is a median of 1.4 times a RocksDB that caches all its state, with none below 1. Nine jobs had given 0.85, and the stream thread's own work was blamed.

**The target is missed.** 30 of the 34 jobs have a median of **0.80**, from 0.45 to 1.04. Our stream thread computes about as much as RocksDB's. The rest of the gap here is the nodes and the JIT compiler, which shared its three cores.

## Measured

`scripts/kafka-example operators --seed 1 --megabytes 16 num.stream.threads=1`, with async-profiler attached to both. The broker, object storage and two nodes 1 ms away ran on the same three cores, of a machine with a load of 30 to 65 on 32.
These are single runs, and all outputs were equal. Each pair is RocksDB's figure and ours. CPU is of the whole run. The median leaves out the jobs that need a rehearsal. † is from before the last three changes below. The machine's load rose to 180 during `table-join`.

| job | thousands a second | ratio | the thread's CPU, s | the store's part of that | the compiler's CPU, s | waits for 1,000 events |
| --- | --- | --- | --- | --- | --- | --- |
| `table-join` | 40.9, 18.3 | 0.45 | 19, 22 | 57%, 48% | 13, 28 | 1.5 |
| `suppress` | 23.9, 13.7 | 0.57 | 15, 22 | 29%, 56% | 15, 33 | 8.5 |
| `hashed-chain` | 32.0, 18.2 | 0.57 | 11, 12 | 55%, 50% | 10, 21 | 1.1 |
| `hashed-key` | 36.1, 21.1 | 0.58 | 10, 11 | 46%, 47% | 10, 22 | 1.5 |
| `chained-key` | 34.8, 23.0 | 0.66 | 12, 12 | 53%, 55% | 12, 21 | 1.0 |
| `tumbling` | 40.1, 26.9 | 0.67 | 9, 11 | 29%, 36% | 10, 19 | 0.0 |
| `sweep`† | 35.5, 24.0 | 0.68 | 9, 10 | 51%, 55% | 11, 19 | 2.8 |
| `prefix-scan`† | 30.3, 20.5 | 0.68 | 11, 12 | 57%, 57% | 11, 20 | 0.1 |
| `windows-on-close`† | 36.3, 24.9 | 0.69 | 25, 13 | 11%, 47% | 13, 20 | 3.1 |
| `composite-key` | 43.3, 30.6 | 0.71 | 8, 9 | 46%, 47% | 10, 16 | 0.3 |
| `list-field` | 32.1, 22.7 | 0.71 | 12, 13 | 50%, 44% | 9, 19 | 2.3 |
| `timers`† | 35.9, 26.4 | 0.73 | 8, 9 | 35%, 43% | 11, 16 | 0.0 |
| `outer-join`† | 18.2, 13.4 | 0.73 | 37, 33 | 65%, 62% | 16, 32 | 4.8 |
| `protobuf-field` | 43.7, 32.9 | 0.75 | 8, 9 | 46%, 48% | 10, 16 | 0.3 |
| `json-field` | 44.0, 34.8 | 0.79 | 8, 8 | 43%, 43% | 10, 15 | 0.3 |
| `retention` | 35.3, 27.9 | 0.79 | 10, 9 | 52%, 46% | 11, 16 | 1.1 |
| `foreign-key-join`† | 10.8, 8.7 | 0.80 | 50, 47 | 51%, 43% | 17, 37 | 2.2 |
| `avro-field` | 42.7, 34.0 | 0.80 | 8, 8 | 47%, 45% | 10, 16 | 0.5 |
| `repartition` | 22.2, 17.8 | 0.80 | 12, 12 | 34%, 29% | 12, 20 | 0.0 |
| `aggregate` | 32.4, 26.7 | 0.82 | 10, 11 | 36%, 37% | 11, 18 | 0.1 |
| `sliding`† | 16.4, 13.6 | 0.83 | 18, 16 | 44%, 40% | 15, 22 | 0.3 |
| `time-bucket` | 46.8, 39.0 | 0.83 | 7, 8 | 43%, 47% | 11, 14 | 0.3 |
| `timeouts`† | 20.4, 17.3 | 0.84 | 15, 13 | 58%, 56% | 13, 23 | 2.4 |
| `hopping`† | 16.5, 14.7 | 0.89 | 17, 17 | 35%, 40% | 15, 22 | 0.1 |
| `table-aggregate`† | 10.7, 9.8 | 0.92 | 25, 23 | 42%, 37% | 13, 24 | 0.7 |
| `stream-table-join` | 36.8, 34.4 | 0.93 | 15, 14 | 38%, 35% | 12, 19 | 0.1 |
| `sessions-on-close`† | 19.5, 19.1 | 0.98 |  |  |  | 1.5 |
| `sessions` | 15.6, 15.2 | 0.98 | 20, 18 | 45%, 40% | 19, 28 | 0.5 |
| `sliding-on-close`† | 16.5, 16.7 | 1.01 | 19, 14 | 60%, 55% | 18, 26 | 5.1 |
| `deduplicate` | 33.0, 34.2 | 1.04 | 11, 10 | 52%, 50% | 12, 16 | 0.2 |

**Not run:** `cogroup`, `inner-join`, `left-join`, `pipeline`, and any job with equal memory and state of 8 times that. [One of those](kafka-misses.md) has taken up to 40 minutes and 17 GB.

## What stands in the way

- **The store is under half of RocksDB's thread,** by the median. So a store that cost nothing would give about 1.8, and 1.4 leaves it a third of what ours takes now.
- **These runs are mostly warm-up.** The timed part of a light job lasts 6 to 10 s, and the compiler takes more CPU than the stream thread. For us it takes 1.6 times what it does for RocksDB, which is native code.
  With `--timed-percent 1000`, `tumbling` went from 0.63 to 0.71, and its instance's CPU from 80 to 48 µs an event, where RocksDB's has 34. `json-field` gave 0.84, at 33 µs against 30.
- **The cores were full.** In a longer run of `json-field` our thread ran for 18.2 s, and RocksDB's for 22.9. But ours waited 12.4 s for a core, and RocksDB's 7.6. It also waited 3.4 s for prefetches, and either about 3.4 s for commits.
  Without the waits for a core that is about 1.05 (calculated).

So **no work was moved to another thread.** On these cores that could only add to the total, and its gain could not be measured. This is what could move, in percent of our thread's CPU in the long runs:

| | `json-field` | `tumbling` |
| --- | --- | --- |
| making and sending prefetches | 9 | 5 |
| eviction | 6 | 4 |
| sealing commits | 3 | 3 |
| all of our code | 45 | 38 |

That would give about 1.2 times on a machine with idle cores (calculated). The rest is spread thin: no method of ours has over 5%, and the first two are reads of the cache's pages, which probably miss the processor's cache.

## What was changed

| change | what it gains |
| --- | --- |
| Records that Streams still has in a queue are never forgotten. | It removes the cliff at which each update of a slow table waited. A prototype gave 1.4 times there. This build was not timed by itself. |
| An eighth of the next poll is prefetched from the consumer's buffer. | A prototype gave 1.2 times. Not timed by itself: `json-field` still waits 9% of its time for prefetches here. |
| A record's events go only to the listeners that take them. | It saves about 60 virtual calls a record (counted). That is below the noise. |
| A rule may divide a time. | `time-bucket` searched anew for each bucket. Searches fell from 15% of its thread to 4%, and its prefetches from 224,000 to 39,000, all of them used. Its ratio rose from 0.65 to 0.83. |
| A buffer's pages double while windows close. | `suppress` waits 3,158 times in place of 3,563. Its ratio stayed at 0.57. |

**`RecentPolls` could not be deleted.** A queue of Streams' has neither the bytes of the record in hand nor, in 3.9, those of the next. A record cache also reads for records that have left it.

**Only an eighth of a poll is peeked at,** since each such record is decoded twice. It has only to cover one round trip. The look has a cursor of its own over the fetched bytes, and `ConsumerComparisonTest` is unchanged.

**But for `table-join` under that load, `suppress` is the worst,** since [its buffer](suppress.md) is no longer on the heap, while RocksDB's is. Each record is a row and an entry, each put and deleted, and two lookups.
Its rate with the heap's buffer was not measured again. Two ideas are left: ask the filter of absent keys before a commit's lookups, and send all tasks' lookups of one commit together.
