# The backup of a clone's origin had an earlier clone's rows

This is backup-1 of c591417b. Found by the review of c591417b.

**How it showed.** A clone was dropped with its snapshots kept, and made again. It then had two snapshots named `origin`, and commands took the older.

**Cause.** A copy was added with no check of its name, and any snapshot of its id was taken for the copy.

**Fix.** `SnapshotGate` refuses a copy whose name another complete snapshot has, or whose id one with other metadata has.

**Test.** `a_copy_is_refused_if_another_snapshot_has_its_id_or_its_name`.

**Cost.** The second clone is refused until the kept `origin` is deleted.
