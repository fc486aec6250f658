# One TaskManager's death deleted all state of a job with `tidemark.shards`

flink-1 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** The adaptive scheduler went from 4 subtasks to 3, which does not divide 8 shards. The job failed for good, with no checkpoint left.

**Cause.** The backend told Flink not to restart after any bad setting or `INVALID` at an open. Flink then discards the job's checkpoints. And a subtask needed whole shards, though Flink chooses the parallelism.

**Fix.** [No error ends a job](../flink-failures.md). A parallelism may now cut shards. The part that begins a shard keeps its partition, and the next subtask uses a spare one. A partition is opened at its snapshot only if it has the same key groups as before. Otherwise its rows are copied.

**Test.** `aParallelismMayCutShards`, `shardsThatDoNotFitAreRefusedWithThoseThatDo`.

**Cost.** Such a rescale copies the cut shards, and so does the way back. A spare partition keeps its last rows until it is used again or dropped. The handle's metadata is version 2, which the released jar cannot read.
