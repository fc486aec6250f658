# How are rows found by their times, to emit windows or to expire keys?

**The decision.** Rows stay ordered by key. Windows that are emitted on close are found by a bounded index in the client's memory, which one scan refills when it runs
out. A key-value store's retention is a sweep in the client, which writes ordinary deletes to the changelog.

## Windows and sessions that close

**The problem.** Streams asks once a second for the sessions that have ended. RocksDB has a store ordered by time for that. We scanned everything, and ran at 0.28 of its rate with only 140 MB of state.

| option | |
| --- | --- |
| A second row for each, ordered by time | It is the real cure, and doubles the writes. The import, `verify` and stores that exist would all have to change. [Built later](kafka-time-index.md). |
| A filter by time in the node | The node still reads every row, and that was 88 of the 229 µs an event. Not built. |
| **An index of the keys that close next (chosen)** | A scan is needed once for each index-full of keys, and not once a second. A key takes about 20 bytes. |

The DSL puts a record cache above such a store, which merges in the order of the changelog's keys. The index was at first not used there, so by default each emission still scanned the store.
The benchmark's tumbling windows hid that, since they close only every 18 s. Now [a layer above the cache](bugs/closed-windows-come-by-key.md) merges its windows with those of the index, by time.

It notes no deletes, since each key is looked up anyway. Windows of one start that do not fit are streamed from a scan, which has them in the right order.
Before, they were all loaded and sorted, whatever their size. The scans that fill the index run [in steps between polls](bugs/emit-on-close-never-commits-after-a-move.md), since one can outlast `transaction.timeout.ms`.

## Retention for key-value stores

**The problem.** An expired row must leave the changelog too, and not return on a rebuild or in RocksDB.

| option | |
| --- | --- |
| The store's own `retention_ms`, and `cleanup.policy=compact,delete` on the topic | No cost at all. But Kafka deletes by the clock and by whole segments, and the store by stream time. A replay of old input would lose live rows, and RocksDB would show the expired ones that Kafka still has. |
| The index above | Prompt, but its scans stop the thread, and a store for deduplication is the largest kind. |
| **A sweep that logs deletes (chosen)** | The store stays an exact prefix of its changelog, and nothing else needs to know. It costs a delete for each row, and about four reads of it. |

- **The sweep is a punctuator,** which the store schedules when a processor first uses it. A write from anywhere else would open a transaction that Streams sees no reason to commit.
- **It takes a page at a time, and is no snapshot.** An open iterator would make each write ahead of it wait for the old row.
- **A read deletes the expired row that it finds.** Hiding it would be simpler, but then a switch to RocksDB could show what a processor had seen gone.
- **The record cache is refused,** since it would go on answering for rows that were deleted beneath it.
