# A clean stop aborted what `close` forwarded, unless it also wrote a remote store

t12-2. Found by an independent tester (a model). Fixed.

**How it showed.** With `exactly_once_v2`, a processor kept a batch in memory, and its `close` forwarded that or saved it in a local store. The batch was gone, with no warning. The manual said that it commits.

**Cause.** [The commit after `close`](stop-aborts-what-close-writes.md) was made only for a record of a remote store. A task with no such store had nothing of ours around its processors.

**Fix.** That commit is made if the task has sent anything, and the group fences it as it does a store's record. A task with no remote store gets the same guards before its first input, if one of its processors has a `close` of its own (`LateGuards`).
So [the rows that its record caches forward](cache-logs-only-the-first-row-of-a-close.md) are kept too, with either guarantee.

**Test.** `aCloseCommitsThoughItWritesNoRemoteStore`, `butNotIfTheGroupHasTakenItsTask` and `soItDoesInATaskWithNoRemoteStore`. Two tests had asserted the loss for a task with no remote store, and now want the record.

**Cost.** A stop takes one more commit for each such task. If that fails, the thread's later tasks lose their closes too, with a warning.
A task with no remote store that stops before its thread has polled again closes as on RocksDB. It has had no input by then.
