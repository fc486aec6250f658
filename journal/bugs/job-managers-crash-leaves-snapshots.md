# Snapshots stay for ever after a JobManager's crash

known-45 of c591417b. Found by the review of c591417b. Fixed in part.

**How it showed.** The crash comes in a savepoint of snapshots, or no checkpoint follows it.

**Cause.** Nothing told a savepoint that was never completed from one that was moved. And only a later checkpoint proves that the old JobManager will not complete its own.

**Fix.** A pending savepoint has a [mark](../flink-release-marks.md#savepoints) too, and the next JobManager sweeps it.

**Test.** `aJobManagersCrashDuringASavepointOfSnapshotsLeavesNothing`, and the three after it for what must stay.

**Cost.** With `tidemark.native-savepoints: snapshot`, a savepoint needs the checkpoints' folder too. Each one that is swept leaves an empty file there.

**Left open.** `aJobThatEndsRightAfterItsJobManagersCrashLeavesSnapshots` is expected to fail. A job that gets no JobManager again runs none of our code.
One that does could veto the old checkpoints at its start, with no loss. But a second submission with the same id would then fail the running job's checkpoints, so we did not build that.
By reading, what was pending when a JobManager of c591417b crashed stays too. It has no mark, and so looks like a checkpoint that was moved.
