# A snapshot was confirmed though its file was known to be missing

This is t1-4 and t3-14 of c591417b. Found by an independent tester (a model).

**How it showed.** `snapshot create` succeeded, and the snapshot could never be read.

**Cause.** Only an owner's snapshot came past the check for missing files.

**Fix.** An operator's does too.

**Test.** `no_snapshot_is_taken_of_a_partition_that_is_known_to_lack_a_file`.

**Cost.** None.
