# A job with `exactly_once_v2` emitted 16 sessions twice, since Kafka both committed and aborted one transaction

Found by `scripts/kafka-matrix` on `11f39a70`, in the cell `3.9.2-compare-exactly_once_v2-classic`. It is a bug of Kafka's broker. Open.

**How it showed.** After a broker was killed, one task's 16 closed sessions were in the committed output twice. Its later results were numbered 16 too high. Every store agreed with its changelog.

**Cause,** from the brokers' files. The kill came 9 ms after a transaction had sent its input offsets. Six to eight seconds later that transaction got a commit marker in its output, and in 17 partitions of changelogs and
repartition topics. In `__consumer_offsets` it got only an abort marker. The coordinator's log has no decision to commit it, only one to abort. So its results stayed, its offsets did not, and the next owner processed that input again.

No client can make a broker write such markers. We think that the killed coordinator had logged its decision without replicating it, acted on it when it was restarted, and then lost it to its successor's log.
The brokers' logs are not detailed enough to show that. We have seen it once, on 3.9.2, and do not know whether later versions have it.

**Why we cannot fix it.** Streams takes a task's input position from the group's offsets, and its state from the changelogs. Only Kafka's transaction ties them together, which is [the first assumption](../../docs/guarantees.md#what-every-promise-assumes).
The output is in the log twice whatever a store does. RocksDB is restored from the same changelogs.

**Test.** `TornTransactionTest` tears a transaction by hand. The cell was not run again.

**Later:** the second copy comes only when the next owner runs, and [that one now stops](torn-transaction-counts-input-twice.md).
