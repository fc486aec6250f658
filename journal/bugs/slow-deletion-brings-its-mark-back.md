# A backup was confirmed without its files after two deletions of its name

Found by an independent tester (a model), as f15-1, on [the deletion of backups](../deleting-backups.md).

**How it showed.** One deletion paused after its write of the catalog. A backup of that name began, a second deletion removed its files, and the first went on. The backup then succeeded.

**Cause.** The first deletion wrote its mark again when it read another back, so the backup found the mark that it had begun with.

**Fix.** Any new mark ends a deletion's write.

**Test.** `nor_does_a_slow_deletion_that_another_overtakes`.

**Cost.** None.
