# Just after the jar's upgrade, a job whose restarts ran out lost all its state

t9-1, the rest of [an earlier fix](used-up-restarts-delete-a-flink-jobs-state.md). Found by an independent tester (a model). Fixed.

**How it showed.** With high availability, a job got the new jar while its nodes were away. It failed before its first new checkpoint, and Flink deleted the old one.

**Cause.** Each recovered checkpoint has its own copy of the retention, as c591417b's JobManager stored it.

**Fix.** The JobManager changes those copies too, when it makes the job's storage.

**Test.** `aFailedJobKeepsTheCheckpointThatAnEarlierJarTook`.

**Cost.** None. The stored copy stays as it was. If the JobManager also crashes between that failure and Flink's cleanup, the next one cleans up by that copy, without loading the backend. So does an adaptive scheduler that fails the job before it has had any slot. No code of ours runs then, so the changelog advises a savepoint before the upgrade.
