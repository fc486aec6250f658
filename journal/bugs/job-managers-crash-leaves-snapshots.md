# Snapshots stay for ever after a JobManager's crash

known-45 of c591417b. Found by the review of c591417b. Fixed in part.

**How it showed.** The crash comes in a savepoint of snapshots, or no checkpoint follows it.

**Cause.** Nothing told a savepoint that was never completed from one that was moved. And only a later checkpoint proves that the old JobManager will not complete its own.

**Fix.** A pending savepoint has a [mark](../flink-release-marks.md#savepoints) too, and the next JobManager sweeps it. It sweeps a minute after its start or at its exit, if no checkpoint has completed by then. A [veto](../flink-release-marks.md#a-sweep-without-a-later-checkpoint) keeps the old one from completing what is swept.

**Test.** `aJobManagersCrashDuringASavepointOfSnapshotsLeavesNothing`, and the three after it for what must stay. `theNextJobManagerSweepsThoughItCompletesNoCheckpoint`, and the three after that.

**Cost.** With `tidemark.native-savepoints: snapshot`, a savepoint needs the checkpoints' folder too. Each one that is swept leaves an empty file there. Each checkpoint costs two more HEADs, and a start from a savepoint reads its `_metadata` twice.

**Left open.** These snapshots stay, since a wrong guess would release what a restore needs.

- A job that gets no JobManager again runs none of our code: `aJobThatEndsRightAfterItsJobManagersCrashLeavesSnapshots`. Nor does the adaptive scheduler run any until it has slots. Without periodic checkpoints, the sweep waits for one.
- A crash between a savepoint's withdrawal of its mark and its `_metadata`: `whatWasPendingWithoutAMarkLeavesItsSnapshots`. The two writes cannot be atomic. In the other order, a savepoint that was written and then moved would be released.
- What was pending when a JobManager of c591417b crashed, if the next has this jar (t9-7, shown by an independent tester, a model). It has no mark, and so looks like a checkpoint that was moved. Its number alone does not help, since a job may be restored from an older checkpoint. With high availability, its epoch and the recovered checkpoint's might. We did not build that: it would be one more rule that releases, for one leak at one upgrade.
