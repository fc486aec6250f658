# Deleted rows stayed readable in backups, which no command deleted

This is known-26 of c591417b. Found by the review of c591417b.

**How it showed.** To erase a row, an operator had to give up all backups under a URL.

**Cause.** Backups share files, and nothing knew which of those others needed.

**Fix.** `snapshot delete JOB NAME... --from URL`. [How it keeps out of a backup's way](../deleting-backups.md).

**Test.** `a_deleted_backup_takes_only_its_own_files_along_and_frees_its_name`, `a_deletion_harms_no_backup_wherever_either_pauses`, `nor_does_a_delete_that_lands_after_its_command_has_ended`.

**Cost.** Each backup writes one more object, and lists one more folder. The second release cannot restore a backup that has taken a deleted one's name.
