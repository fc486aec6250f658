# How does the buffer of `suppress()` move with its task?

**The problem.** Streams keeps that buffer on the heap, and takes no supplier for it. Each move of the fraud pipeline replayed half a million records, and more as the log grew. Such a job could not be cloned either.

**The decision.** The buffer is a fourth kind of store. Its changelog keeps Streams' format, and its rows are those records. An index by time and the totals go into the same segments. The builder is replaced in the topology, before any task is built.

## Options

Only the bold ones were built, so none of the others has a number.

| the question | option | against it |
| --- | --- | --- |
| What is a row's key? | Time and key | A delete in the changelog has no time, so no tool could replay it. |
| | The key. A new owner scans, and sorts on the heap | A move grows with the buffer. It is what an open does after an import. |
| | **The key, with an index and a summary beside it** | A replay must read each key's old row. It does so once for each batch. |
| How is the index rebuilt, with three rows for each offset? | Log every row again | It doubles the changelog, in one transaction. |
| | **Entries wait in memory for room, and the summary is written once none waits** | A task that is idle after an import scans at each open. |
| When is a key's old row read? | At each put, as Streams does | Keys are windows, and come out of a record cache in bursts. No rule of prefetch gives them. |
| | **When the answer matters, for all puts at once** | Counts are upper bounds until then, so the buffer must know the processor's limits. |
| Who calls the serdes? | We do | 4.2, 4.3 and 4.4 each pass other headers. |
| | Streams' buffer, with its two maps replaced by views of the rows | It would read at each put. |
| | **Streams' buffer, holding one record at a time** | Seven more private members. |

An unresolved put cannot hide an earlier record: all rows below a known place are in memory, so its old row, if it has one, is later. It is resolved when it comes first, at a commit, or when the upper bound passes a limit.

## Where it differs from the heap

- **Stream time survives a restart,** in the input offsets' metadata. Streams' processor forgets it, so its output depends on when it was restarted. It counts only up to the clock, so that a restart still cures one record from the future.
  A windowed aggregation before the buffer still forgets its own, as on RocksDB.
- **A key that is emitted and buffered again within one commit gets a delete first.** Streams logs only the new record, and its restore then keeps the old time.
- **Records from before Kafka 2.6 are refused.** Their format is in a header, which no row has.

**A bug of the first version.** It emitted a record and then removed it, as 3.9 to 4.4 do. A lookup behind the buffer can flush a record cache before it, and so enter it again (KAFKA-16355).
Streams dies of that. Ours committed 10 of 12,301 results twice. A record now leaves first, and is put back if its emission throws.

## Measured

`scripts/kafka-example pipeline --events stop,stop,stop`, on three cores that also ran the broker, two nodes 1 ms away and object storage with 20 to 200 ms. Six tasks with 24 stores move, and in the move whose log was read none replayed a record.
The time is from the assignment until every partition has been committed again. All outputs equalled those of RocksDB.

| | seconds |
| --- | --- |
| the buffer in Tidemark | 3.5, 4.0, 3.6 |
| and tasks that open together, with `linger.ms=0` | **1.1, 1.5, 1.4** |
| both, with `--cards 300000 --backlog 400000 --spacing-ms 2` | **1.3, 1.5, 1.2** |

The last has four times the payments, and by a count of its input 7.6 times the open hopping windows: 194,000 for 25,000. Ten times the whole job did not fit the disk.
Its comparison ran out of heap, and was repeated on the broker's files. From the signal, the stops of the last two rows took 2.5 to 4.3 s: the other instance hears of them at its next heartbeat.

**A wrong guess: that the replay was most of a move.** With none left, a move still took 3.5 s. Since 4.3 Streams starts one task after another, and asks each store for its offset.
We answered once the open was durable, which took 0.4 to 0.5 s for each task. No earlier benchmark had shown that, since they move one task.

| option | against it |
| --- | --- |
| Answer at once, and wait in the restore consumer, as before 4.3 | The thread takes no input meanwhile, for as long as an outage lasts. |
| Start the other tasks from within the first one's question | Streams has taken them out of its lists by then. |
| **Answer the first question with a timeout, and clear Streams' backoff** | A line in the log for each task. A task with a local store on disk cannot have it: at the second try Streams would take its files for a crash's. |

## From the signal

A job that names no heartbeat interval now gets 500 ms. These are three stops of one run with `--cards 20000 --backlog 30000`, on three cores at a load of 45, with Streams' log at INFO. The steps are from that log.

| seconds after the signal | 1 | 2 | 3 | whose |
| --- | --- | --- | --- | --- |
| The instance has committed, closed its tasks and left | 0.47 | 0.53 | 0.27 | Streams', with our drain of each store |
| The other has heard of it, and has its assignment | 0.97 | 0.72 | 0.45 | Kafka's. It was up to 2.5 s more |
| All 24 stores are open | 2.09 | 1.97 | 1.50 | ours |
| The tasks run | 2.91 | 2.44 | 1.76 | both: Streams restores each store's last transaction marker, and starts the tasks |
| Every partition is committed again | **4.0** | **3.3** | **2.4** | both: the records that have waited, with cold caches |

**What stands in the way of 2 s.** The wait for the heartbeat is nearly gone, but the total is no better: the time after the assignment was 2.0 to 3.0 s, where the earlier runs had 1.1 to 1.5. Whether the machine, the log or the product did that is not known, since the old interval was not run beside it.
The opens take 1.05 to 1.25 s, and each must be durable in object storage of 20 to 200 ms before it is answered. With `--storage-latency 0ms`, a quarter of the cards and a load of 87, three opens took 0.44 to 0.48 s, so about 0.7 s is that wait.
Even those moves took 2.3 to 2.6 s: the tasks were assigned after 0.7 to 1.2 s, and ran after 1.4 to 1.8 s. No step is most of it any more.
An open could pass the last marker itself, and so spare Streams' restore its fetch. That would gain at most 0.3 to 0.8 s, and was not built.

## Checked

`SuppressTest` compares all results in order, with their timestamps and headers, against a job on RocksDB that never stops. It has both bounds, late records, moves, a crash, an import, a rebuild, clones and the way back, on 3.9, 4.2 and 4.4.
`compare --on rocksdb,tidemark,rocksdb,tidemark` now has a `suppress()`: 103,591 numbered results were equal under 48 faults. Versions 4.0, 4.1 and 4.3 were only read.
