# A restore to a damaged snapshot deleted the sound rows

This is core-3 and core-4 of c591417b. Found by the review of c591417b.

**How it showed.** A file that only the snapshot had was corrupt or missing. `restore` succeeded, or failed after its commit, and the healthy store's files were deleted.

**Cause.** The restore committed first, and then only listed the files. At equal offsets it kept no predecessor.

**Fix.** The primary reads and checks every file of the snapshot before it changes anything. [The design](../restore-checks-first.md) has the options.

**Test.** `a_restore_to_a_damaged_snapshot_changes_nothing`, `the_check_of_a_snapshots_files_outlasts_its_request`.

**Cost.** A restore reads the whole snapshot, four files at a time for each partition. With `--from` it reads back what it has just copied.
