# Where does a Streams tail wait for object storage?

**The problem.** A write stays with its owner until it is in the bucket. With tails in memory, a thread could write three quarters of that memory for each flush, so slow storage capped it.

**The decision.** Once tails have a quarter of the memory, the records that the primary has applied move to one temporary file for each worker. A huge transaction uses the same file, and its own mapped one is gone.

## Options

| option | against it |
| --- | --- |
| Map a file, and commit into it. A prototype gave 1.6 times, and 2.5 on slow storage. | A failed access raises SIGBUS, which the JVM turns into an error only later, after the bytes have been used. Every job would write to the disk, whether it needs to or not. |
| A `FileChannel` | An interrupt of any thread that reads it, such as a query's, closes it for all. |
| Any committed record may go there | A slow node would no longer hold the job back, and a move would replay up to the whole file. |
| A file for each partition | The sum of their lengths has no simple bound, and Flink has hundreds. |
| Nodes answer from applied state, so that tails end there | It needs no disk, but a standby could no longer answer at once. Not built. |
| **Blocks of 4 KiB with checksums, of applied records only** | A row that only the file has costs a system call. A huge transaction's hash buckets now stay in memory, at up to 16 bytes a write. |

The checksums are in memory, because Linux may drop a page whose write-back has failed, and later give the disk's old bytes with no error. A wrong block ends the ownership, and the next open replays the changelog.

## Measured

`scripts/kafka-example operators --megabytes 16 num.stream.threads=1`, which is the usual 32 MiB for two threads. RocksDB caches all of its state.
The builds before and after ran at once on the same four cores, each with its broker and two nodes 1 ms away. These are single runs, and all outputs were equal.
Rates are thousands of events a second, with the ratio to RocksDB in brackets. RocksDB's own rate differed by up to a third between two runs at once.

**Storage at 60 to 600 ms,** at a load of 34 to 99 on the machine's 32 cores:

| job | before | after | gain | the file's most, MiB |
| --- | --- | --- | --- | --- |
| `json-field` | 17.1 (0.38) | 32.8 (0.80) | 1.9 | 31 |
| `timers` | 14.1 (0.38) | 28.5 (0.83) | 2.0 | 26 |
| `aggregate` | 18.3 (0.58) | 31.1 (0.83) | 1.7 | 29 |
| `tumbling` | 17.1 (0.46) | 25.3 (0.56) | 1.5 | 29 |
| `stream-table-join` | 33.4 (0.69) | 46.8 (0.85) | 1.4 | 16 |

Before, the tails were full for 7 to 21% of a whole run, and after for none of it. With tests on the same cores, the first three gained only 1.4, 1.4 and 1.0.

**Storage at 20 to 200 ms: no gain.** These threads were too slow to fill their tails.

| job | at a load of 110 to 275: before | after | at 21 to 29: before | after |
| --- | --- | --- | --- | --- |
| `json-field` | 16.3 (1.02) | 14.9 (1.03) | 33.0 (0.66) | 28.3 (0.67) |
| `timers` | 20.7 (0.89) | 22.3 (0.85) | 25.1 (0.75) | 24.6 (0.63) |
| `tumbling` | 13.4 (0.58) | 12.6 (0.71) | 22.2 (0.57) | 25.9 (0.58) |
| `aggregate` | 17.8 (0.85) | 19.3 (0.86) | | |
| `sessions` | 11.7 (0.87) | 11.5 (0.93) | | |
| `stream-table-join` | 27.4 (0.76) | 25.5 (0.74) | | |
| `deduplicate` | 20.9 (0.81) | 24.8 (0.95) | | |
| `time-bucket` | 21.8 (0.56) | 21.9 (0.72) | | |
| `windows-on-close` | 23.9 (0.86) | 24.7 (0.82) | | |

The file had 2 to 11 MiB there. A further run of `aggregate` beside tests gave 9.5 (0.44) and 8.7 (0.38). With 32 MiB and two threads, the earlier build alone gave 0.80, 0.63 and 0.64 for `aggregate`, `tumbling` and `sessions`.

**That file is page cache.** So on slow storage the client had two to three times its 16 MiB, and the gain is not one for equal memory. Comparisons of equal memory set the file's size to 0.

## What stands in the way of 1.4 times RocksDB

The client's CPU. On the calmer machine an event cost the instance 37, 47 and 59 µs, where RocksDB's took 24, 32 and 27, and the nodes took 8 to 12 more. No tail was full, and under one read in 1,000 events waited.
Prefetch, rule searches and sealing must leave the stream thread, and become less.

## Flink

Flink gives its tails no room in the file, so it never opens one, and keeps its limits. A longer tail would be more for a checkpoint to flush. Its reads of the overlay make one more comparison, which was not timed.

## Checked

With its own threshold, the file was open in only 9% of an audit's samples. So a build that spills every applied block ran too: the audit with both guarantees and the comparison with RocksDB, under kills, moves,
wiped nodes and stopped storage. The file was open in 29 to 60% of the samples, and no promise was broken. The overlay's model test also passed with writes failing at 450 KiB, by `ulimit -f`.

**An older race** showed on a starved machine. A commit releases held tasks, and there each record was followed by one. The thread then wrote on until it had to wait within a write, where it cannot poll. It now polls after any commit that leaves the tails full.
