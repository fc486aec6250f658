# An empty backup skipped a trimmed log if it was restored again while a newer one was set aside

Found by a developer who read the code, and independently by a tester of the operator's tools. Fixed.

**How it showed.** An operator restored an empty backup, then a newer one that lacked a file, and then the empty one again. The job opened it, though the log had lost its row.

**Cause.** A version with a backup set aside [is guarded by that](empty-store-gives-up-a-backup-that-is-set-aside.md), and so had no [mark of its earlier rows](empty-backup-is-taken-for-a-new-store.md).
The fence is written from the version, and so forgot them. The next restore then removed the only guard.

**Fix.** A backup that is set aside counts in the fence as rows from offset 0.

**Test.** `the_empty_version_skips_nothing_if_it_is_restored_again_over_a_backup_that_is_set_aside`.

**Cost.** After that sequence any trim stops the open, even one below the store's first row.
