# A task never started, since a broker had made a finished transaction hang

Found by `scripts/kafka-matrix` on `74b794ce`, in the cell `3.9.2-compare-exactly_once_v2-classic`. It is a bug of Kafka's broker.

**How it showed.** After the last fault one task of four never processed again, on either of two instances, and the run timed out. No answer was wrong.

**Cause,** from the brokers' files. A changelog had been trimmed to offset 43,344, in the middle of a segment. Log compaction had then emptied a batch at 20,768, and removed its transaction's marker.
One broker of the three had been restarted, and its snapshot of the producers has that transaction as open. The other two have not. From about the time that it became the leader, the partition's last stable offset
was the log's start. The store was at 49,704, and nobody who reads only committed records could get past that.

**Why we cannot fix it.** A task may run only once it has seen what lies between its store and the log's end, and that broker shows nothing. Streams restores RocksDB through the same consumer, though we ran no such control.
When all the brokers were started again from those files, the task ran; we did not look at which of them led then. An operator can move the partition's leader, or end the transaction with `kafka-transactions.sh abort`.

**Test.** None: the cell was not run again. `an_open_takes_nothing_from_below_another_writers_open_transaction` has a hanging transaction.

## The fix

known-29 of c591417b, found by the review of c591417b. A client can end it after all. Log compaction removes a marker only after all its transaction's records, so this one has none left, and an abort loses nothing.
An owner that waits for an open transaction now looks for such a one, and aborts it (`ReopenedTransactions`). One that has records is left to an operator, since the marker that it lacks may be a commit.

**Test.** `ReopenedTransactionTest`, which now starts a job on that changelog.

**Cost.** A task that waits for a dead owner's transaction makes a few more requests and one consumer.

**Left open.** The abort needs `ClusterAction`. A job without that right waits, and logs the exact command: that part of the test is expected to fail. Not tried: to take over the transaction's id, and abort a record of its own there. So does a Rust task wait, since librdkafka has no such request. That half has no expected failure of its own: only the Java test can bring a broker to that state.
