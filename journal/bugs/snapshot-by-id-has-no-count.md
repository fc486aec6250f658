# A whole snapshot was refused, and one that had lost its last partition was not

**Found by** an independent tester (a model), as f1-1 and f1-7, on the fix of backup-17 of c591417b.

**How it showed.** A Flink savepoint could not be backed up once its job had lost or gained an operator. And after the last partition's corrupt manifest was dropped, `scan` and `backup` succeeded without it.

**Cause.** Nothing records which partitions took a snapshot that has no label. The census counted all that exist, and no dropped one at the end of its store.

**Fix.** A partition whose manifest was lost always counts. Once the job has marked the snapshot complete, one that has no later snapshot does not. In any other doubt the command still refuses, and the operator can give the number with `--partitions`. We did not go by age or by epochs: a task may take any time, and may restart alone. Only the job could record the number.

**Test.** `a_last_partition_whose_manifest_was_lost_is_missed`, `a_complete_checkpoint_needs_no_partition_that_its_job_has_left_behind`.

**Cost.** The flag is needed for a snapshot from before a job gained partitions. It is needed for Flink's savepoints, which are never marked, if the job has stale or unwritten partitions.
