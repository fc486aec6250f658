# A clone repeated or skipped what its job had done after the snapshot

**Found by** an independent tester (a model), as f4-4 and f4-5, which c591417b has too.

**How it showed.** It read the job's later records in a topic that both write and read, and wrote them again. And it had no offset for a topic that the job's pattern had come to match.

**Cause.** Both were checked only when the snapshot was taken.

**Fix.** `clone` refuses if such a topic has later records, or the job still runs. It also refuses if a job that reads by a pattern has offsets of a topic that the snapshot lacks.

**Test.** `soIsARecordInATopicThatTheJobBothWritesAndReads`, `aTopicThatAPatternHasMatchedSinceHasNoPosition`.

**Cost.** A job that may write its own input, which includes any that picks a topic for each record, cannot be rolled back.

[The rest of f4-5](clone-skips-an-undeclared-input.md) was fixed later.
