# `inspect` left out files that snapshots need

This is lead 5 of the report on the promises of c591417b. Found by the review of c591417b, by reading.

**How it showed.** Whoever copied or cleaned a bucket by its list would lose snapshots.

**Cause.** It listed only the runs and the hot set.

**Fix.** It lists the others as `kept`.

**Test.** `commands_tell_a_damaged_file_of_the_present_rows_from_one_that_only_a_snapshot_has`.

**Cost.** One more GET.
