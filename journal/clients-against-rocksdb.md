# Is an ordinary Flink or Kafka Streams job as fast as on RocksDB?

This is the current account of that goal. The entries that it links to have the designs, and figures of earlier builds.

**No target is met.** Flink is level with RocksDB at worst. Streams is ahead on heavy operators, and behind on light ones, on `suppress()` and on windows that emit as they close.

| times RocksDB | target | measured | runs |
| --- | --- | --- | --- |
| Nexmark, for each core: geometric mean; worst | 1.6; 1 | **1.39; 0.98** | one round |
| the five patterns, by rate, 1 ms away | 1 each | **0.86**, 1.9, 1.6, 1.2, 4.6 | one each |
| Streams' operators against a cached RocksDB: median; worst | 1.4; 1 | **1.22; 0.55** for nine heavy ones. Light ones have **0.7 to 0.8** on busy cores | one each |
| the same with equal memory, and state 8 times that: worst | 2 | **1.02**, of three | one each |

Nodes were the optimized build of 399d28e0, with bundles, and storage took 20 to 200 ms. Unless a run says otherwise, everything shared four cores of a machine with a load of 35 to 315 on 32. **Distrust any such ratio by a quarter.**
Every output equalled RocksDB's. No target got the three alternate runs that would settle it. Nothing shows a regression from bundles or families.

## Nexmark

Four million events, or two for q11, q15 to q17 and q23. Tidemark had 128 MiB in the client and 128 in a node on loopback, and RocksDB 256. CPU is the TaskManager's and the node's.
Both sides ran their lists at once, so a query's two runs had different neighbours. q12 uses processing time and cannot be compared, and q9 was compared as upserts.

| | q3 | q4 | q5 | q7 | q8 | q9 | q11 | q12 | q15 | q16 | q17 | q18 | q19 | q20 | q23 | mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| for each core, without the JIT compiler | **0.99** | 1.80 | 1.16 | **0.98** | 1.06 | 1.69 | 2.86 | 1.24 | 1.43 | 1.16 | 1.52 | 1.45 | 1.14 | 1.69 | 1.55 | **1.39** |
| with it | 0.73 | 1.37 | 1.14 | 0.95 | 1.00 | 1.66 | 2.79 | 1.22 | 1.41 | 1.12 | 1.49 | 1.45 | 1.12 | 1.68 | 1.23 | 1.30 |
| by rate | 0.68 | 1.65 | 1.07 | 0.98 | 0.96 | 1.76 | 2.56 | 1.03 | 1.69 | 1.31 | 1.70 | 1.54 | 1.06 | 1.42 | 1.42 | 1.32 |

[The last rounds](flink-complete-cache.md) had 1.22 to 1.26. **Do not credit the difference to the changes below:** the generator and the runner were set up anew. Without those changes, and under a profiler, q5, q7 and q16 had 1.25, 0.91 and 1.00 here.

**What stands in the way.**

- In q3, q8 and q12 the source takes most of the time on any backend. The other twelve have 1.48, and would need 1.76.
- q7 took 82 s of the TaskManager and 19 of the node, against RocksDB's 99. In the profiled run the node flushed 428 MB in 126 runs, and compacted 850.
  Of the tasks' samples, probes of filters had 10%, writes to the partition 13%, and the tables of the write-back cache 6%. Those are waits for memory, and no method has over 7%.
- The first jobs of a JVM pay for compiling our code: 9 s in q3 and 33 in q4, where RocksDB's side took 1 and 9.

## The patterns

The node was behind a relay that adds 1 ms. The sides ran in turn.

| pattern | RocksDB, records a second | Tidemark | ratio |
| --- | --- | --- | --- |
| a replaced list | 43,800 | 37,700 | **0.86** |
| a hot value | 4,140 | 7,770 | 1.9 |
| a value of 10 MB | 29 | 45 | 1.6 |
| sliding windows in 16 MiB | 1,790 | 2,220 | 1.2 |
| Streams: `fetchAll` of one minute, by the time of 20 calls | 12.0 s | 2.6 s | 4.6 |
| 800 values of 160 KiB in 16 MiB | 609, 490, 503 | 590, 502, 496 | **0.97**, 1.02, **0.99** |
| 4,000 replaced lists in 16 MiB | 25,900 | 25,300 | **0.98** |

The first and the third last under two seconds. In the first our job took 1.6 s of CPU and RocksDB's 2.6, so it measures the start. [Earlier runs](flink-family.md) of it gave 0.94 to 1.6.
The lists had 1.07 on loopback before the changes below, so the 0.7 of that entry did not recur. They still wait for prefetches for 15% of their time.
In the large values' runs our side takes 23 s of CPU against 32. The task waits for a fifth of its time, and a prefetch has room for about five values.

## Streams' operators

`scripts/kafka-example operators --seed 1` at 399d28e0, five jobs at once on six quiet cores each. A job takes about 100 s, and only these nine ended in the time that there was.

| job | thousands a second: RocksDB, Tidemark | ratio | CPU, µs: RocksDB, instance + nodes | waits for 1,000 events |
| --- | --- | --- | --- | --- |
| `suppress` | 44.3, 24.5 | **0.55** | 59, 97 + 20 | 5.9 |
| `windows-on-close` | 65.2, 45.0 | **0.69** | 37, 76 + 13 | 3.0 |
| `table-aggregate` | 23.0, 24.2 | 1.05 | 102, 99 + 21 | 0.7 |
| `pipeline` | 33.9, 36.3 | 1.07 | 76, 68 + 26 | 0.3 |
| `table-join` | 52.8, 64.2 | 1.22 | 46, 36 + 17 | 0.8 |
| `sliding-on-close` | 28.0, 35.1 | 1.25 | 85, 86 + 23 | 3.9 |
| `sessions-on-close` | 27.2, 34.4 | 1.26 | 88, 99 + 30 | 1.5 |
| `left-join` | 28.0, 36.4 | 1.30 | 86, 65 + 23 | 1.9 |
| `inner-join` | 36.7, 55.3 | 1.51 | 67, 43 + 21 | 0.0 |

So [`table-join`'s 0.45](stream-thread.md) was the machine's load. But these nine are among the heaviest, and **their median is not that of the 34.**
With `--megabytes 16 num.stream.threads=1` on the four cores, at a load of about 200, `tumbling` had 0.82 and `json-field` 0.68. `aggregate` had **0.31** as the load passed 300, at 165 µs an event.
Run again at once, the builds before and after the changes below took 83 and 84 µs, for 12,200 and 13,600 events a second. So that was the load, which also starves the JIT compiler.

**What stands in the way.**

- **`suppress`:** RocksDB's side keeps the whole buffer on its heap. Ours writes a row and an entry for each record, reads both back, and deletes them. Of the thread's time, pages took 11%, the commits' writes 13%, and their lookups 3%. Without all three it would have 0.76 (calculated).
- **`windows-on-close`:** Over a whole run, RocksDB's gets and puts are only 8% of its thread's time. Our puts, gets and prefetch take 23%, and an emission's lookups 4%.
- **Light jobs:** [a free store would give 1.8](stream-thread.md), and our work is spread thin. In `table-join` it is gets 10%, puts 8%, prefetch 15%, eviction 6% and sealing 2% of the thread's CPU. No method has over 5%.
- **The JIT compiler** takes as much CPU as the stream thread in these runs of 10 to 20 s. In `tumbling`, our methods had 38% of its optimizing time, and none over 4%.

Nothing was moved to another thread. Eviction and the making of prefetches could be, for about 1.2 times where cores are idle (calculated).

## Equal memory

`operators --seed 1 --equal-megabytes 171 --node-count 1 --timed-percent 25 --remote-dir TMPFS`. The tails get no file, but a transaction that outgrows its memory still uses one, so the last column is page cache on top.
`pipeline` has three stores, and `--state-megabytes 456`. The disk was busy, which hurts RocksDB more.

| job | thousands a second: RocksDB, Tidemark | ratio | [before 0.1.0](kafka-misses.md) | CPU, µs: RocksDB, instance + node | tails full | file, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `timers` | 35.0, 35.7 | **1.02** | 0.64 | 74, 33 + 26 | 25% | 0 |
| `windows-on-close` | 15.1, 20.8 | **1.38** | 0.68 | 107, 69 + 46 | 10% | 26 |
| `pipeline` | 2.4, 13.5 | 5.6 | | 261, 82 + 52 | 0% | 4 |

The first two were the worst of 23 then. RocksDB was slower in `timers` this time, and we were too, so that gain may be the disk's.
Both read in the order in which RocksDB stores, so it seldom waits for its disk. Without a file, 32 MiB of tails must turn over with each flush. If they were never full, `timers` would have 1.36 and `windows-on-close` 1.53 (calculated).

**Not run:** the other 31 operators with equal memory, the fraud pipeline with equal memory, Nexmark 1 ms away, and anything at ten times the size.

## What was changed last

| change | what it gains |
| --- | --- |
| Flink's look-ahead slides, where it took a batch and stood still until the task had used it. | The 4,000 lists waited 2.4 s in place of 4.4, in runs at once on loopback. Their rate was the same, since the cores were full. |
| It fetches a large value's pieces without waiting for its head. | With the sliding, the large values rose from 282 a second to 590, and waited for 429 requests of their own in place of 7,165. |
| A key is searched for escapes and for its prefix's end eight bytes at a time. | Those searches were 4 to 8% of the tasks' samples in q5, q7 and q16. It was not timed by itself. |
| A Streams window always slides, and the look into the consumer's buffer comes when it runs out of polled records. | In runs at once, `table-join` missed 851 times in place of 1,293, and left 3,400 prefetched rows unread in place of 22,500. Waits fell by 27% there, and by 30% in `json-field`. The rates rose by 0 and 6%, which is noise. |

**A wrong guess:** that [prefetching pieces](alternatives/prefetch-pieces.patch) could not pay in 16 MiB. That patch asked only for values whose head was cached, in batches that did not overlap with the task.

**Left as it is.** Flink's look-ahead takes a record once. If rows grow a thousandfold at once, it takes a whole buffer at the old size, and most of those records then wait. A test with records of 8 bytes showed that: 2,379 waits in 4,000, against 188 with 500 bytes.

**Checked.** Both comparisons with RocksDB in the tests, `scripts/kafka-example compare` for 50 s under faults, and `scripts/flink-example patterns --patterns cold-values --kills 2`. The last two ran just after the changes had landed.
