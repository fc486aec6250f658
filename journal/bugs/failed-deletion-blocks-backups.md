# A failed DELETE stopped later backups until an operator removed an object

Found by an independent tester (a model), as f15-2, on [the deletion of backups](../deleting-backups.md). Fixed.

**How it showed.** After one 503 or 403, or a kill, the deletion's list stayed. Each backup that needed one of its files exited with 4.

**Cause.** Such a request may yet land, and would take a file from a confirmed backup. And a file had only one name in the bucket.

**Fix.** A refusal leaves no doubt. Otherwise the list keeps the objects of the failed requests, or all after a kill. A backup that needs one of those puts that partition on its next *shelf*: its files and its image get
the ending `.1`, or a higher one, and the catalog says so. A deletion whose request succeeds at a later attempt has done its work, and exits with 0.

**Test.** `a_backup_can_follow_a_deletion_that_had_a_failed_request`, which was the expected failure, and `or_one_that_was_killed_at_any_step`.

**Cost.** That partition is copied in full, and once more when a later backup no longer needs a listed file and goes back to shelf 0. The list stays for good. Earlier releases cannot read a backup with such a shelf.
