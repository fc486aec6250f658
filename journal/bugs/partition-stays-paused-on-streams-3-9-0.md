# On Streams 3.9.0 a job stopped reading its partitions for good

streams-6 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A backlog of 400,000 records had 2% that the job skipped. It gave 64,710 of 392,036 outputs.

**Cause.** Polling ahead let a buffer grow to two polls, so Streams paused the partition. 3.9.0 resumes it only when the buffer has exactly its limit, and a skipped record steps over that (KAFKA-17299).

**Fix.** There is no more [polling ahead](../holding-a-streams-task.md). A join or a small `buffered.records.per.partition` can still fill a buffer, so on 3.9.0 each poll also resumes the paused inputs that a running task has drained.

**Test.** `aPartitionIsResumedThoughRecordsOfItsFullBufferWereSkipped`, `aTaskNeverHasMoreThanOnePollInItsBuffer`.

**Cost.** That of not polling ahead.
