# Just after the jar's upgrade, a job whose restarts ran out lost all its state

t9-1 and f14-3, the rest of [an earlier fix](used-up-restarts-delete-a-flink-jobs-state.md). Found by two independent testers (models). Fixed with Flink's default options.

**How it showed.** With high availability, a job got the new jar while its nodes were away. It failed before its first new checkpoint, and Flink deleted the old one. After the first fix it still did if the adaptive scheduler failed the job for want of a slot (f14-3).

**Cause.** Each recovered checkpoint has its own copy of the retention, as c591417b's JobManager stored it. The adaptive scheduler loads no backend until it has slots.

**Fix.** The JobManager changes those copies [as it reads them](../flink-failures.md#before-the-backend-is-loaded), and again when it makes the job's storage. We first held that no fix was possible, since the stored checkpoint has only Flink's classes.

**Test.** `aFailedJobKeepsTheCheckpointThatAnEarlierJarTook`, `soDoesOneThatTheAdaptiveSchedulerFailsBeforeItHasASlot`. With ZooKeeper and c591417b's jar, in session and application mode, the kept checkpoint was then restored with no wrong read. The cleanup after a JobManager that crashed at the job's failure reads it the same way; only that read is tested.

**Cost.** With high availability, a JobManager walks its stack at each Java deserialization.

**Left open.** A JobManager that has its own `jdk.serialFilterFactory`, or an agent that has deserialized before Flink starts, gets only the second step: `butNotIfItsJobManagerCannotWatchTheRecovery`. One without `java.lang` open gets neither. Each logs a warning, and the changelog still advises a savepoint before the upgrade.
