# A confirmed backup could not be restored

**Found by** the review of c591417b, as known-1 of c591417b.

**How it showed.** A file that a backup shared with an earlier one had been damaged, and had kept its size. `backup` succeeded, and `restore` failed.

**Cause.** Files that the last image named were checked only by size.

**Fix.** Every file of a backup is read back, and a bad one is copied again. That mends the earlier backups too. The image `last` is gone.

**Test.** `a_backup_mends_a_damaged_file_that_it_shares_with_an_earlier_one`.

**Cost.** Each backup downloads its whole snapshot from the backup's bucket. It still uploads only new files.
