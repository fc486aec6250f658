# A failed Flink job without a checkpoint folder left its snapshots

f8-1, from [the retention on failure](used-up-restarts-delete-a-flink-jobs-state.md). Found by an independent tester (a model). Fixed in part.

**How it showed.** Its last checkpoint was only in the JobManager's memory. Nothing could restore it, but its snapshots stayed.

**Cause.** The retention was turned on for every job.

**Fix.** Only a job with a folder or a savepoint turns it on.

**Test.** `aCheckpointThatNothingCouldRestoreIsNotKept`.

**Left open.** The retention is the JobManager's. So the snapshots still stay if the job started from a savepoint, or another job there has a folder: `butItIsBesideAJobWithAFolder` is expected to fail.
