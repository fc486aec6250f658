# A clone missed or repeated records of a topic that its job wrote and read

**Found by** the review of c591417b, as known-19 of c591417b.

**How it showed.** The manual warned of it, and of a task with `at_least_once` that had crashed.

**Cause.** Only topics with the names of repartition topics were checked.

**Fix.** The job declares its outputs, and any that is also an input must be drained. For the crashed task, see [backup-8](clone-of-a-quiet-task-counts-twice.md).

**Test.** `soIsARecordInATopicThatTheJobBothWritesAndReads`.

**Cost.** A job that picks a topic for each record can be cloned only from a snapshot with no unread input.
