# On Streams 3.9.0 a regrouped table's sums lacked some input

It has no id. Found by `scripts/kafka-matrix 3.9.0-compare`, in one run, with the clients of 4a919724. Fixed.

**How it showed.** All nine keys of one task behind a repartition topic, 1_2, ended with other sums than the reference's, some higher and some lower by under 1%. The other 22 groups and all other output agreed, and `verify` passed.

**What the brokers' files showed.** The committed output has every basket, so it gives each upstream transaction's change to each sum.

| time | what happened |
| --- | --- |
| 23:02:19.954 | The task commits offset 5,263 of the repartition topic. Its sums are right. Every instance has only ever run on RocksDB. |
| 23:02:20 | Another instance stops, to move to Tidemark, and rebalances follow. The task's thread is 60 s old at about 23:02:21, so its second purge is due. |
| 23:02:27.130 | That thread's transaction, with offset 5,544, is aborted. |
| 23:02:30.262 | The task commits again, on the same instance, still on RocksDB. From here on, all nine sums lack exactly the four upstream transactions that followed offset 5,263. |

The purge itself is inferred: the brokers do not log it at that level, and later purges have removed those offsets. The first suspects, the task's three dirty closes and `FirstOffsets`, all came later.

**Cause.** Streams 3.9.0 purges a repartition topic up to the last record that it has processed, also when a rebalance has made it skip the commit. If that input is then never committed, the task starts again below the topic's start, and goes on from the start without a warning. 3.9.1 and 4.0.0 purge up to the committed offset.
That run met it on stock RocksDB, but nothing kept it from a job on Tidemark.

**Fix.** On 3.9.0, `AdminWrapper` has each purge end at the offset that the task has committed, as the later versions do.
The comparison turns purges off for its instances on RocksDB with that version, where no class of ours runs. Those on Tidemark still purge.

**Test.** `noRecordIsPurgedWhileARebalancePutsItsCommitOff` lost 10 records without the fix. `onRocksDbThoseRecordsAreLost` is its control.

**Cost.** None.
