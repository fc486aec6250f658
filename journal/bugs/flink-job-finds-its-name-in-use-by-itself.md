# A Flink job found its name in use by itself, and lost its checkpoints

flink-17 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** One TaskManager's `execution.checkpointing.dir` ended in a slash.

**Cause.** Each TaskManager made the lock's holder from its own settings.

**Fix.** The holder comes only from the job's configuration, which the JobManager sends.

**Test.** `taskManagersThatSpellTheCheckpointFolderDifferentlyShareTheName`.

**Cost.** Two jobs with one fixed id, whose own settings name no folder, count as one, unless [their clusters differ](twin-submission-fences-a-flink-job.md).
