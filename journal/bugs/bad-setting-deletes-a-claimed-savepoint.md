# A refused setting deleted the savepoint that a Flink job claimed

flink-5 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** Too little off-heap memory, with `-claimMode CLAIM`.

**Cause.** The backend told Flink not to restart after any bad setting or `INVALID` at an open. Flink then discards the job's checkpoints. By reading, a JobManager's own check did the same: the adaptive scheduler repeats it at each restart, and any JobManager after a failover.

**Fix.** [No error ends a job](../flink-failures.md). The JobManager refuses only a job that cannot have a checkpoint yet.

**Test.** `shardsThatDoNotFitAreRefusedWithThoseThatDo`, `withHighAvailabilityABadSettingFailsOnlyTheTasks`, `aFileThatIsMissingAtARestartFailsOnlyTheTasks`.

**Cost.** With high availability, a bad setting shows as restarts, and not as a refused submission.
