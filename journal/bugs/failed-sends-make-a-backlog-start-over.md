# With `at_least_once`, a job whose sends failed often repeated the same input, and never caught up

Found by the [Kafka matrix](../promise-check.md#the-matrix). Fixed.

**How it showed.** `faults-at_least_once` timed out on Kafka 4.3.2 and 4.4.0. That test fails one send in 8,000, and commits once a second. In 90 s of a rerun on 4.4.0, 27,000 events arrived.
The job processed 44,000 and committed 13,000. No data was lost.

**Cause.** Since [an earlier fix](failed-output-loses-another-tasks-writes.md), a failed send costs all of a thread's tasks their input since the last commit. A job with a backlog makes 8,000 sends in under a second,
so the failure mostly came before the commit. That left a larger backlog.

The older versions had the bug too, and only just kept up. In a minute on 4.2.2, 19,000 events arrived, and the job processed 38,000 and committed 18,000. We did not find out why it threw less away.

**Fix.** After a failed send, `EarlyCommits` limits the work between two commits to half of what was lost. At the limit, tasks take no further record and Streams is asked to commit. Each commit raises the limit by an eighth.
Work is counted in sends and calls of processors. These are ordinary commits of Streams', and those that the earlier fix refuses are still refused.

**Test.** `RevivedTaskTest.aBacklogIsWorkedOffThoughSendsFailMoreOftenThanStreamsCommits`, with and without the record cache. In the first minute of the matrix's cell, the job now processed 22,500 events and committed 19,600.

**Cost.** After a failed send a thread commits more often for a while: about 100 commits take the limit from nothing to a million. Each flushes the record cache, so more intermediate results are sent.
While the limit is reached during a rebalance, in which Streams does not commit, each task takes one record for each poll. A failed send still costs a rebalance, and all the thread's tasks (known-36 of c591417b): `oneTasksFailedSendCostsTheThreadItsOtherTasks` is expected to fail.
A task without a remote store counts only its sends, so what its record cache holds is not limited.
