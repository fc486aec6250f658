# A Flink state's migration that failed counted as done

flink-10 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** The node was away at a late `getState`, and the job caught the exception. All 1,000 keys lost their value.

**Cause.** The catalog had the new schema before the rows had moved, and nothing remembered the failure. A `clear` could stop half way too.

**Fix.** `Stores.fail` keeps the first failure of a migration or a sync read. It fails the task through Flink, and all later reads, checkpoints and savepoints.

**Test.** `anOutageFailsTheTaskAndAllLaterCallsAndCheckpoints`.

**Cost.** A job can no longer catch a read that timed out and go on.
