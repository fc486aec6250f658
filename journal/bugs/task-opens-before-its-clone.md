# A Rust clone was ready with no rows and no position

**Found by** the review of c591417b, as backup-18 of c591417b.

**How it showed.** Its workers were already trying to open. One got in between the making of the changelog and its marks.

**Cause.** Nothing kept owners out, and any store above offset 0 counted as finished.

**Fix.** The partitions are reserved before any topic is made. See [the design](../a-clone-reserves-its-partitions.md).

**Test.** `no_task_opens_before_its_clone_is_ready`.

**Cost.** A clone that is given up leaves empty partitions, which `drop` removes.
