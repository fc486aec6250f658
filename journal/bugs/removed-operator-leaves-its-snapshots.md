# A claimed checkpoint left a removed operator's snapshots behind

flink-12 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** With `CLAIM` and `--allowNonRestoredState`, snapshots outlasted all checkpoints.

**Cause.** Flink drops the handles of such an operator, and never discards them.

**Fix.** Before Flink deletes the `_metadata` that a job was started from, the JobManager reads it, and then releases all that it names.

**Test.** `aClaimedCheckpointTakesTheSnapshotsOfARemovedOperatorWithIt`.

**Cost.** One more read. The operator's present rows still stay until `tidemark drop`.
