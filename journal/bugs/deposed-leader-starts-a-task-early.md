# A deposed leader let a Streams task start without committed rows

Found by a check of the promises, on real brokers. Fixed for a store that the transaction writes. Stock Streams on RocksDB has it for every store.

**How it showed.** The changelog's leader was cut off from Kafka's controller, but not from clients. The owner committed 1,000 more records through the new leader, and was killed with its node.
The next open got the old end from the deposed leader, and its task committed 99 wrong results. That happened to 1 of 5 jobs, and to 5 of 5 on RocksDB.

**Cause.** `GapCheck` saw the missing records, but only after the commits. It protected the store, and not the output.

| option | |
| --- | --- |
| Ask for the end again, or ask other brokers | Kafka's admin client cannot choose whose metadata it gets, and a broker that does not answer proves nothing. |
| **Check the owner's first commit** | Chosen. Only the true leader acknowledges a record. The offsets below the first one must be decided, and have no other owner's record, or the thread gives its tasks up. With no gap that takes no request. |
| Write and abort a record in each open | Not built. It needs a transaction outside the thread's, and the rules for forgotten deletes count offsets. |
| Commit each changelog's end with the input offsets | Not built. It would be exact. But an offset has 4 KB of metadata for all of a task's stores, and after a real loss of records the task would wait for ever. |

**The price.** If a zombie has a transaction open in that gap at the first commit, the thread rebalances once more.

**Left open.** A store that the task only reads, and any store with `at_least_once`. Both are among the [known issues](../../docs/known-issues.md#what-kafka-does-on-rocksdb-too).

**Later:** the last option [was built](deposed-leader-starts-a-reading-task-early.md).
