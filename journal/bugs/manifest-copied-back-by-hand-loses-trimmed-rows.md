# A manifest that was copied back by hand lost the rows that the log had lost

This is known-3 of c591417b. Found by the eleventh check.

**How it showed.** The log was trimmed to an offset that was read before an operator copied an older manifest back. The open stopped with `Corrupt`, and the later files were deleted as orphans.

**Cause.** The copy destroyed the only list of those files.

**Fix.** The claim finds them in [the spare](../spare-manifest.md). It keeps the later snapshots, and the later rows until the replay has passed them. If the log is trimmed first, the open puts them back.

**Test.** `a_manifest_that_is_copied_back_by_hand_costs_no_row_that_the_log_has_lost`, `a_manifest_that_is_copied_back_keeps_the_later_snapshots`, `with_a_spare_neither_kind_of_backup_costs_a_row`.
The older tests of empty and second backups now delete the spare, since they are about what happens without one.

**Cost.** It needs format 3. The offset to trim to stays at the copy's until that replay has ended.

## A copy from an earlier changelog

**How it showed.** The store had been dropped for a topic that was made anew, and that was trimmed. The copy then replaced its rows, whose files were deleted. `stores` also gave the old topic's offset as the one to trim to.

**Cause.** A predecessor is kept until the replay has passed its offset, and offsets of two changelogs cannot be compared. So the claim kept none.

**Fix.** The claim takes the spare in place of such a copy, and logs that. `restore` has the same rule. A listing gives no offset of the copy.
We also worked through keeping the copy, with the later rows as its predecessor. Every drop for a replay would then have to know which of the two logs it is for, and `import` makes such drops by itself. That was not built.

**Test.** `a_copy_from_an_earlier_changelog_costs_no_later_row`, and `but_after_a_drop_that_copy_stands`.

**Cost.** To go back to an earlier changelog, the operator must drop the store before the copy.
