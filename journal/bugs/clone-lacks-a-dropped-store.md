# A Rust job's clone silently lacked a store

**Found by** the review of c591417b, as backup-25 of c591417b.

**How it showed.** The store had been dropped for a replay, and the job had not opened since.

**Cause.** Dropped partitions were passed over.

**Fix.** Each changelog that a task's saved position names must be in the snapshot. Otherwise that has an obstacle.

**Test.** `a_rust_job_is_not_cloned_without_one_of_its_stores`.

**Cost.** After a store is given up, its topic must be deleted, or each task must commit once, before a clone. The first fix lacked the former way, which an independent tester (a model) found as f4-9.
