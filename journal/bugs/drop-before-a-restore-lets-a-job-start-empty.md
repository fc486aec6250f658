# The drop before a restore let a running job start empty

This is t3-8 of c591417b. Found by an independent tester (a model).

**How it showed.** The manual said to drop a corrupt manifest before the restore. In between, a Streams job began with what its trimmed changelog had left, and committed wrong rows.

**Cause.** An operator's drop notes no replay, so an open may begin wherever the log starts.

**Fix.** `restore --from --drop-corrupt` reads and checks the backup, and then makes the drop itself, with a replay. Opens on a trimmed log stop until it is done. Our first fix needed no flag. An independent tester (a model) showed that it deleted the only files of later rows if the log no longer reached the backup (f4-2), which the command cannot tell.

**Test.** `a_corrupt_manifest_is_replaced_by_a_backup_once_that_has_proved_sound`.

**Cost.** That partition's backup is read twice. A Streams job that runs after a plain `drop`, or on an empty cluster before the restore has ended, still begins with what is left.
