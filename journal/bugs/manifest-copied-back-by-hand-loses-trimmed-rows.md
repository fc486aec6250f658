# A manifest that was copied back by hand lost the rows that the log had lost

This is known-3 of c591417b. Found by the eleventh check.

**How it showed.** The log was trimmed to an offset that was read before an operator copied an older manifest back. The open stopped with `Corrupt`, and the later files were deleted as orphans.

**Cause.** The copy destroyed the only list of those files.

**Fix.** The claim finds them in [the spare](../spare-manifest.md). It keeps the later snapshots, and the later rows until the replay has passed them. If the log is trimmed first, the open puts them back.

**Test.** `a_manifest_that_is_copied_back_by_hand_costs_no_row_that_the_log_has_lost`, `a_manifest_that_is_copied_back_keeps_the_later_snapshots`, `with_a_spare_neither_kind_of_backup_costs_a_row`.
The older tests of empty and second backups now delete the spare, since they are about what happens without one.

**Cost.** It needs format 3. The offset to trim to stays at the copy's until that replay has ended.
