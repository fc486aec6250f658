# `--keep-rows` did not undo the restore of a store that was rebuilt

f7-3 of c591417b. Found by an independent tester (a model).

**How it showed.** The snapshot's rows were kept in place of the sound ones, and a deleted row was back.

**Cause.** `undo_restore` took a higher `log_start` for missing rows. A rebuild from a log that covers the store raises it too.

**Fix.** That of [f7-2](open-undoes-a-restore-for-fewer-rows.md): both ask `may_lack_rows`.

**Test.** `a_restore_is_undone_for_rows_that_were_rebuilt_from_a_log_that_covered_them`.

**Cost.** One optional field in the manifest.
