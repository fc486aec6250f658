# `status` asked for a rebuild that could not help

This is operate-10 of c591417b. Found by the review of c591417b.

**How it showed.** The missing file was a snapshot's alone.

**Cause.** There was one advice for every corrupt object.

**Fix.** A node's report names the snapshot. `status`, `verify` and the runbook say to restore that from its backup, or to delete it.

**Test.** `commands_tell_a_damaged_file_of_the_present_rows_from_one_that_only_a_snapshot_has`, `a_missing_file_of_a_snapshot_is_named_by_verify_a_read_and_an_open`.

**Cost.** None.
