# After Kafka had torn a transaction, the next owner counted its input twice

known-12 of c591417b. Found by the review of c591417b. Fixed in part.

**How it showed.** A broker [committed a transaction's records and aborted its offsets](broker-tears-a-transaction.md). One record gave a count of 2.

**Cause.** Nothing but Kafka's transaction tied a changelog to the input offsets.

**Fix.** The first record of each transaction and store names its input record (`InputHeader`). If a changelog goes on beyond [the end that the offsets have](deposed-leader-starts-a-reading-task-early.md), `StartCheck` reads its next committed records. One that was written for input which is yet to be read stops the job. An offset that an operator has set has no metadata, and is obeyed. The job cannot skip that input by itself: the transaction's last input record need not have written anything.

**Test.** `afterItsFirstCommitATaskStopsUntilAnOperatorHasSetTheOffset`.

**Cost.** About 28 bytes for each transaction and store, one more read of the changelog after a crash, and a stop for an operator. So does a tool that puts older offsets back with their metadata.

**Left open.** A transaction that wrote no store in Tidemark, and a task's first one on this release, or after a reset. `aTransactionThatKafkaTearsCountsItsInputTwice` shows the second, and is expected to fail.

## It stopped jobs that an operator had rewound

A tester's lead, which a test then showed. A tool that puts saved offsets back with their metadata left what a torn transaction leaves. So did any tool with metadata of its own, on one of a task's inputs.

**Fix.** Kafka tears one transaction, and the next commits later offsets. So offsets that are behind by two or more are obeyed. So is any offset whose metadata does not name the store.

**Test.** `offsetsThatAnOperatorPutsBackWithTheirMetadataAreObeyed`. A rewind by exactly one transaction, with its metadata, still stops the job.
