# A confirmed backup lacked whole partitions

**Found by** the review of c591417b, as backup-17 of c591417b.

**How it showed.** One of two tasks had yet to take a snapshot that was named by its id. `backup` succeeded with the other, and later refused the whole one.

**Cause.** Partitions were counted only against labels, and such a snapshot has none.

**Fix.** `backup/census` accounts for every partition of a command's target, and names one that lacks the snapshot. `backup` takes a store or a partition too. Its catalog then lists what it lacks, so that a restore of the job is refused until that is added.

**Test.** `a_backup_lacks_a_partition_only_if_its_target_does_and_it_can_grow`. The first fix also refused a whole checkpoint beside a partition that its job no longer uses: `a_complete_checkpoint_needs_no_partition_that_its_job_has_left_behind`.

**Cost.** If tasks draw ids of their own, or a job leaves partitions out of a snapshot that it has not marked complete, the operator must [give their number](snapshot-by-id-has-no-count.md). A task that has never opened is still unknown.
