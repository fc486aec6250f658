# A failed Flink job without a checkpoint folder left its snapshots

f8-1, from [the retention on failure](used-up-restarts-delete-a-flink-jobs-state.md). Found by an independent tester (a model). Fixed.

**How it showed.** Its last checkpoint was only in the JobManager's memory. Nothing could restore it, but its snapshots stayed.

**Cause.** The retention was turned on for every job.

**Fix.** The retention is now each job's own, and is turned off for each checkpoint that is only in memory. A savepoint that the job claims is still kept.
Our first fix turned it on only for a job with a folder or a savepoint. But it was the whole JobManager's then, so the snapshots stayed beside such a job.

**Test.** `aCheckpointThatNothingCouldRestoreIsNotKept`, and the three after it.

**Cost.** One more private field of Flink's.
