# A restored snapshot took external readers back to old rows

This is backup-5 of c591417b. Found by the review of c591417b.

**How it showed.** `restore --from` of an older snapshot, into a store without a log, made it the one that readers got.

**Cause.** Every copy was marked complete, and put last.

**Fix.** A copy is complete only if it is a part of a named snapshot.

**Test.** `a_copy_of_an_older_snapshot_does_not_take_external_readers_back`.

**Cost.** After such a restore into an empty cluster, readers wait until the job marks a snapshot.
