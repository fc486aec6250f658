# A table whose changelog is its source topic lost up to a poll of rows

streams-5 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** With `topology.optimization`, a task left an instance during a backlog and came back. 37 to 904 of 30,000 rows were missing, and joins committed wrong results. It took no fault.

**Cause.** We held a task that had records in its buffer and no uncommitted work. For such a task Streams takes the gap up to the consumer's position for transaction markers, and moves the offset that becomes the local store's checkpoint. Polling ahead held tasks all the time, and full tails do too.

**Fix.** `InputProgress.position` tells Streams the offset of the first buffered record, so no hold can move an offset. That also covers a task that waits for another input, or that the job has paused. And [polling ahead](../holding-a-streams-task.md) is gone.

**Test.** `aSourceTableKeepsTheRowsThatWereBufferedWhenItsTaskLeft`.

**Cost.** That of not polling ahead.
