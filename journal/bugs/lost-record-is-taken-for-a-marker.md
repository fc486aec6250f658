# After a switch to `exactly_once_v2`, a lost record was taken for a transaction marker

**Later.** What was left is fixed: the open replays or stops, and `tidemark upgrade` lets it go on. See [stop-and-ask](../stop-and-ask.md).

Found by a developer who read the code. Fixed, but open for a store that an earlier build wrote last.

**How it showed.** A job with `at_least_once` was killed when its store lacked exactly one record, the changelog's last. Kafka removed that record, and the job then started with `exactly_once_v2`.
The store went on without it. In the test it was a delete, and the row was back.

**Cause.** A job with transactions that stops leaves its store just before its last marker, so an open took any one missing offset for that. It went by its own guarantee, and not by that of the record's writer.

**Fix.** A store that lacks one offset needs a recent checkpoint, like any that is behind. Without one, the open reads the store's last record. It goes on only if that is still there, and lacks the header of a writer without transactions.
A running owner passes one empty offset unchecked only if its own marker is due.

**Test.** `AtLeastOnceTest.notEvenAfterASwitchToTransactions` and `PausedOwnerTest.alsoIfRocksDbHadNoTransactions`.

**Cost.** Such an open reads the checkpoints, and after a long stop one record. If that was a delete which Kafka has forgotten, the store is replayed, or [stops if its log does not cover it](../../docs/repair.md#when-a-log-covers-a-store).

## If Kafka has nothing left to tell by

The open still went on if Kafka had trimmed the store's last record too, or if that record had no header because RocksDB wrote it without transactions.

To stop whenever one offset is gone would stop a job that has always had transactions, once its changelog has expired. A note beside the checkpoints would be gone after 7 days.
Nor is it enough to know the last owner's guarantee: that owner may have passed its marker, or have replayed another's records.

**Fix.** The store remembers it with its offset. A segment says `expects_no_marker` unless it ends with a record of its owner's own transaction. The manifest keeps what the last segment said, and the open's reply tells it.
Such a store gets no benefit of the doubt: the missing offset counts as a record. An import's segments say the same.

**Test.** `norIsTheLastRecordOfALogThatIsTrimmedToItsEnd`, and the tests before and after it.

**Cost.** A new field in `Append`, `Description` and the manifest. An earlier build ignores it or drops it, and the open then decides as it did before.
A real marker is now taken for a record if a killed owner's transaction was aborted before it had any record in this changelog.
That matters only once the checkpoint is old or the log has expired. The store is then replayed, or stops for an operator.

## A stop just after a replay

That fix made a job stop for an operator that had lost nothing: one that was stopped within a second of a replay, and whose changelog was then trimmed to its end.
A replay's last segment ends with a record, and expects no marker. The owner passed the marker only after a second without writes.

**Fix.** Once a replay has read up to the log's end at the open, the store goes to that offset at once. A job that stops before then is behind, as after any part of a replay.

**Test.** `butTheMarkerAtTheEndOfAReplayIsNotTakenForARecord`.

**Cost.** At most one more empty segment for each open.

## A stop just after taking over from a killed owner

A tester found that the job still stopped if a killed owner's transaction was open when the store was opened. The log's end at the open is then that transaction's start. Streams waits for its outcome, and reads on to its marker.

**Fix.** When Streams ends a restore beyond the end at the open, the store makes the verifier's check at once, and not after a quiet second.
That check reads the changelog itself, and passes offsets only if they are decided and hold no committed record. Streams' position only says when to look.

**Test.** `norIsThatOfATransactionWhichEndsDuringTheReplay`, and `theEndOfAReplayPassesNoRecordThatTheStoreLacks` for the opposite mistake.

**Cost.** Such a restore ends with two offset lookups and a short read, and one more empty segment. If Kafka does not answer, the restore waits for that request's timeout, and the marker is left to the verifier.

## What is left

A store whose last segment came from an earlier library, or whose manifest an earlier node has written since, does not have the field. `norIfAnEarlierBuildWroteTheStoresLastSegment` is expected to fail.
Neither that store nor Kafka has anything that tells the lost record from the marker after a clean stop. To refuse both would replay or stop every store of a job with transactions that is stopped for its upgrade.
A restore on RocksDB lacks a trimmed record too.
