# `restore --from` went to another snapshot, and deleted it

This is t3-4, and lead 4 of the report on backups, of c591417b. Found by an independent tester (a model).

**How it showed.** A restore of snapshot N went to the job's own snapshot 2N, and then released that.

**Cause.** The temporary copy's id was the original's rotated by a bit, and any snapshot of that id was taken for the copy.

**Fix.** The id is a hash of the snapshot's image, and the primary refuses a copy whose id another snapshot has.

**Test.** `a_copy_is_refused_if_another_snapshot_has_its_id_or_its_name`.

**Cost.** None.
