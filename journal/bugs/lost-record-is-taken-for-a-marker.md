# After a switch to `exactly_once_v2`, a lost record was taken for a transaction marker

Found by a developer who read the code. Fixed in part, and open.

**How it showed.** A job with `at_least_once` was killed when its store lacked exactly one record, the changelog's last. Kafka removed that record, and the job then started with `exactly_once_v2`.
The store went on without it. In the test it was a delete, and the row was back.

**Cause.** A job with transactions that stops leaves its store just before its last marker, so an open took any one missing offset for that. It went by its own guarantee, and not by that of the record's writer.

**Fix.** A store that lacks one offset needs a recent checkpoint, like any that is behind. Without one, the open reads the store's last record. It goes on only if that is still there, and lacks the header of a writer without transactions.
A running owner passes one empty offset unchecked only if its own marker is due.

**Test.** `AtLeastOnceTest.notEvenAfterASwitchToTransactions` and `PausedOwnerTest.alsoIfRocksDbHadNoTransactions`.

**Cost.** Such an open reads the checkpoints, and after a long stop one record. If that was a delete which Kafka has forgotten, the store is replayed, or [stops if its log does not cover it](../../docs/repair.md#when-a-log-covers-a-store).

## What is left

The open still goes on if Kafka has trimmed the store's last record too, or if that record has no header because RocksDB or an earlier library wrote it without transactions.
`norIsTheLastRecordOfALogThatIsTrimmedToItsEnd` is expected to fail. A restore on RocksDB lacks a trimmed record too.

Kafka has nothing left that tells this from a clean stop with transactions. To refuse both would stop every such job for an operator once its changelog has expired, which `aChangelogThatExpiredWholeWhileTheJobWasStoppedLosesNothing` forbids.
To pass the marker in `close` would not spare a job that was killed. A note beside the checkpoints would be gone after 7 days, and RocksDB leaves none.

One fix has not been tried. A segment could say that a marker follows it, and the manifest keep that with the offset. That changes the protocol and the manifest, and a store of an earlier build would not have it.
