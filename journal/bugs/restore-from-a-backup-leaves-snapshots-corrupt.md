# A restore from a backup left snapshots corrupt

This is backup-6 and known-44 of c591417b. Found by the review of c591417b.

**How it showed.** For a store without a log, `restore --from` copied nothing and succeeded. With a log it mended the store, but `verify` still failed on the cluster's own snapshot.

**Cause.** A snapshot of the same id was taken for the copy, and nothing looked at other snapshots that had the damaged file.

**Fix.** An offer first checks the files that the partition's snapshots share with it. The copies then replace the damaged ones, in all of those. An offer waits 20 s for that check: with the 1 s of our first fix, the released command gave up after nine offers (f1-5).

**Test.** `a_copy_mends_every_snapshot_that_has_one_of_its_files_damaged`, `one_offer_waits_for_a_check_that_takes_seconds`.

**Cost.** The shared files are read once. The released command must be run again if that takes over three minutes. A damaged file that the backup lacks stays so, and `verify` and `status` name its snapshot.
