# A restored manifest of a dropped store skipped a trimmed log

Found by a tester who was trying to break [the fix for an empty backup](empty-backup-is-taken-for-a-new-store.md). Fixed.

**How it showed.** The backup was taken after `tidemark drop`. The job then committed a row, the changelog was trimmed, and the backup was put back. The job read the row as absent, with no stop or warning.

**Cause.** The fence told where a store's rows began only to a manifest of a store that exists. After a tombstone, the next open makes a new store at the log's start.

**Fix.** A tombstone gets the same mark, if the fence has seen rows since its epoch. It is then just like that of a corrupt manifest which was dropped for a replay, so its own changelog need not be the fence's.

**Test.** `a_backup_of_a_dropped_store_does_not_skip_what_the_log_has_lost`, and the one after it.

**Cost.** To restore a tombstone no longer gives a store's rows up. If its log is trimmed, that takes `tidemark drop`.
A tester left out the `verify` that ends a restore, and `tidemark drop JOB` then passed over the tombstone, since only a claim marks it. The job stopped, and a second drop mended that.
