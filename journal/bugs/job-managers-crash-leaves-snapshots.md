# Snapshots stay for ever after a JobManager's crash

known-45 of c591417b. Found by the review of c591417b. Open.

**How it showed.** The crash comes in a savepoint of snapshots, or no checkpoint follows it.

**Cause.** Only a later checkpoint proves that the old JobManager will not complete its own.

**What was weighed.** A new JobManager could take the [marks](../flink-release-marks.md) away at its start, if the old one had to find its mark in order to complete. But a job that ends before it has slots again, or gets no JobManager, runs none of our code. We did not build that: two earlier sweeps lost state, and this one would close only a part of a leak. The marks now tell an operator which ids are left over.

**Test.** `aJobManagersCrashDuringASavepointOfSnapshotsLeavesThem` and `aJobThatEndsRightAfterItsJobManagersCrashLeavesSnapshots` are expected to fail.
