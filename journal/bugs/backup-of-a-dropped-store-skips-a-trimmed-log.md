# A restored manifest of a dropped store skips a trimmed log

Found by a tester who was trying to break [the fix for an empty backup](empty-backup-is-taken-for-a-new-store.md). Open.

**How it showed.** The backup was taken after `tidemark drop`. The job then committed a row, the changelog was trimmed, and the backup was put back. The job read the row as absent, with no stop or warning.

**Cause.** The fence tells where a store's rows began only to a manifest of a store that exists. After a tombstone, the next open makes a new store at the log's start.

**Not fixed yet.** Nothing was built. A tombstone that is older than the fence's incarnation could get the same mark. Until then, to restore one is to drop the store.

**Test.** `a_backup_of_a_dropped_store_does_not_skip_what_the_log_has_lost` is expected to fail.
