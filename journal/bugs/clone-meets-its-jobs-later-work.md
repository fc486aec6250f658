# A clone repeated or skipped what its job had done after the snapshot

**Found by** an independent tester (a model), as f4-4 and f4-5, which c591417b has too.

**How it showed.** It read the job's later records in a topic that both write and read, and wrote them again. And it had no offset for a topic that the job's pattern had come to match.

**Cause.** Both were checked only when the snapshot was taken.

**Fix.** `clone` refuses if such a topic has later records, or the job still runs. It also refuses if a job that reads by a pattern has offsets of a topic that the snapshot lacks.

**Test.** `soIsARecordInATopicThatTheJobBothWritesAndReads`, `aTopicThatAPatternHasMatchedSinceHasNoPosition`.

**Cost.** A job that may write its own input, which includes any that picks a topic for each record, cannot be rolled back. A matching topic that the job has never committed is still unknown.

**Still open** for that topic, and for an undeclared job's input without offsets. To refuse each undeclared job that has new offsets would also refuse the rollback of a deploy that added an input. The expected failure is `a_clone_has_no_offset_for_an_input_that_was_never_declared`.
