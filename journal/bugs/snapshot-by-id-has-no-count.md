# A whole snapshot was refused, and one that had lost its last partition was not

**Found by** an independent tester (a model), as f1-1 and f1-7, on the fix of backup-17 of c591417b.

**How it showed.** A Flink savepoint could not be backed up once its job had lost or gained an operator. And after the last partition's corrupt manifest was dropped, `scan` and `backup` succeeded without it.

**Cause.** Nothing records which partitions took a snapshot that has no label. The census counted all that exist, and no dropped one at the end of its store.

**Fix.** A partition whose manifest was lost always counts. Once the job has marked the snapshot complete, one that has no later snapshot does not. In any other doubt the command still refuses, and the operator can give the number with `--partitions`. We did not go by age or by epochs: a task may take any time, and may restart alone. Only the job could record the number.

**Test.** `a_last_partition_whose_manifest_was_lost_is_missed`, `a_complete_checkpoint_needs_no_partition_that_its_job_has_left_behind`.

**Flink's savepoints** are never marked, and at first needed the flag if the job had stale or unwritten partitions. Now unwritten shards take a savepoint too, and a later complete checkpoint stands for its mark:
`aSavepointOfSnapshotsIsInUnwrittenShardsToo`, `a_savepoint_needs_no_partition_that_a_later_checkpoint_has_left_behind`. [Only Flink's marks count](marked-snapshot-is-backed-up-in-part.md).

**Cost.** The flag is still needed for a snapshot from before a job gained partitions, which look just as if they had released it. So it is for a savepoint that no checkpoint has followed, if the job has stale
partitions, or c591417b took it and left unwritten ones out.
