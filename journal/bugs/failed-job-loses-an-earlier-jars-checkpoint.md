# Just after the jar's upgrade, a job whose restarts ran out lost all its state

t9-1, the rest of [an earlier fix](used-up-restarts-delete-a-flink-jobs-state.md). Found by an independent tester (a model). Fixed in part.

**How it showed.** With high availability, a job got the new jar while its nodes were away. It failed before its first new checkpoint, and Flink deleted the old one.

**Cause.** Each recovered checkpoint has its own copy of the retention, as c591417b's JobManager stored it.

**Fix.** The JobManager changes those copies too, when it makes the job's storage.

**Test.** `aFailedJobKeepsTheCheckpointThatAnEarlierJarTook`.

**Cost.** None.

**Left open.** The stored copy stays as it was, and Flink can discard by it without loading the backend. The adaptive scheduler does if the job fails before it has had a slot (f14-3, shown by another independent tester): `butNotIfTheAdaptiveSchedulerFailsItBeforeItHasASlot` is expected to fail. By reading, so does a JobManager that cleans up after one that crashed at the job's failure.

We see no fix. What c591417b stored holds only Flink's classes, so recovering it runs no code of ours. Our first call is the delete of a snapshot's path, when `_metadata` and the operators' files are gone or going. To keep the snapshots then would restore nothing. The changelog's step is a savepoint before the upgrade.
