# With `at_least_once`, a stop committed input whose output had failed

Found by a developer who was reading Streams' shutdown for [a related bug](failed-output-loses-another-tasks-writes.md). Fixed.

**How it showed.** A thread had two tasks, and the second one's output timed out while the job was stopping. The job's next run did not send it again. The store had the row.

**Cause.** Streams keeps one failure for each thread. A stop flushes the tasks in turn, so the first is told of the failure and is left out. The second is committed. None of that depends on the store.

**Fix.** If any send has failed since the last commit, the commit of a stop is refused.

**Test.** `RevivedTaskTest.aStopCommitsNoInputWhoseOutputHasFailed`.

**Cost.** After such a stop, all of the thread's tasks repeat their input since their last commit, and Streams logs an error. That is so even if the job's `ProductionExceptionHandler` had chosen to go on without the record.
