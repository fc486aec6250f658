# After Kafka had torn a transaction, the next owner counted its input twice

known-12 of c591417b. Found by the review of c591417b. Fixed in part.

**How it showed.** A broker [committed a transaction's records and aborted its offsets](broker-tears-a-transaction.md). One record gave a count of 2.

**Cause.** Nothing but Kafka's transaction tied a changelog to the input offsets.

**Fix.** The first record of each transaction and store names its input record (`InputHeader`). If a changelog goes on beyond [the end that the offsets have](deposed-leader-starts-a-reading-task-early.md), `StartCheck` reads its next committed records. One that was written for input which is yet to be read stops the job. An offset that an operator has set has no metadata, and is obeyed. The job cannot skip that input by itself: the transaction's last input record need not have written anything.

**Test.** `afterItsFirstCommitATaskStopsUntilAnOperatorHasSetTheOffset`.

**Cost.** About 28 bytes for each transaction and store, one more read of the changelog after a crash, and a stop for an operator. So does a tool that puts older offsets back with their metadata.

## It stopped jobs that an operator had rewound

A tester's lead, which a test then showed. A tool that puts saved offsets back with their metadata left what a torn transaction leaves. So did any tool with metadata of its own, on one of a task's inputs.

**Fix.** Kafka tears one transaction, and the next commits later offsets. So offsets that are behind by two or more are obeyed. So is any offset whose metadata does not name the store.

**Test.** `offsetsThatAnOperatorPutsBackWithTheirMetadataAreObeyed`. A rewind by exactly one transaction, with its metadata, still stops the job.

## A task's first transaction

Before it the group has no offset, RocksDB's, or an operator's. If it was torn, the next owner found that same offset, and obeyed it.

**Fix.** A task whose committed offset does not name its stores is held at that input's first record. The thread first commits the offset as it is, with the changelogs' ends (`FirstOffsets`). From there the check above applies.

We weighed two other ways, and built neither:

- A plain commit of that offset needs no hold. But a late copy of its request could land after later transactions, and rewind them.
- A note in Kafka of the offset that the task started from cannot tell a torn transaction from an operator's second reset to the same offset. That job would stop with no cure.

**Test.** `soDoesATaskWhoseFirstTransactionIsTorn`, after nothing, RocksDB and a reset, and `andOneWhoseTornTransactionHasTheFirstRecordOfItsSecondInput`. Each counted 2 without the fix.

**Cost.** One more commit for each input, once. Streams does not commit during a rebalance, so such a task waits for its end. A late record of a second input brings one early commit, which flushes the record caches.

**Tests that were changed.** `LateRequestTest`, `CommitDuringTimeoutTest` and `TornTransactionTest` struck a job's first commit. They now strike its first record's, which is the same transaction as before. `RefusedRecordTest` wanted no offset, and now wants offset 0.

## What no store can fix

A torn transaction in which the task wrote no store leaves every row right, and repeats its output. Kafka decides each partition by its own marker, so a witness in any other partition can be aborted along with the offsets.
Only the output itself shows what became of it. A job may have no right to read that, and other writers share its partitions. `aTornTransactionThatWroteNoStoreRepeatsItsOutput` is expected to fail.
