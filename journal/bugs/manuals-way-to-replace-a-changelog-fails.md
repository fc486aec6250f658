# The manual's way to replace a changelog ended in Corrupt

This is operate-9 of c591417b. Found by the review of c591417b.

**How it showed.** The open advised a drop, and named no store.

**Cause.** The manual lacked the drop, and the rules for an open do not know their partition.

**Fix.** The manual has the step, and each `MISMATCH` of an open or a restore names its partition.

**Test.** `a_partition_without_a_log_refuses_a_log_an_import_and_a_drop_for_a_replay`.

**Cost.** None.
