# Flink's sweep released the snapshots of a checkpoint that was moved

known-5 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A retained checkpoint's folder was archived. After the job's next restart and checkpoint, it could not be restored.

**Cause.** A missing `_metadata` was taken for a discard.

**Fix.** A sweep now needs [the JobManager's own mark](../flink-release-marks.md).

**Test.** `aRetainedCheckpointThatWasMovedOutlivesASweep`.

**Cost.** Two PUTs and two DELETEs for each checkpoint. What a released JobManager's crash has left is no longer swept.
