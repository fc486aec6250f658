# A failed DELETE stopped later backups until an operator removed an object

Found by an independent tester (a model), as f15-2, on [the deletion of backups](../deleting-backups.md). **Fixed in part.**

**How it showed.** After one 503 or 403, or a kill, the deletion's list stayed, without a word. Each backup that needed one of its files exited with 4.

**Cause.** Such a request may yet land, and would take a file from a confirmed backup.

**Fix.** A refusal leaves no doubt. Otherwise the list keeps only the objects of the failed requests, and the command names it.

**What is left.** Those objects, or all after a kill, stay barred until an operator removes the list. To store them under new names would end that, and needs a new format of backups. It was not built.

**Test.** `a_backup_can_follow_a_deletion_that_had_a_failed_request` is expected to fail.
