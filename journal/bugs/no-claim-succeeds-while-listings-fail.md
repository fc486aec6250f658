# No claim succeeded while listings failed

This is t1-6 of c591417b. Found by an independent tester (a model).

**How it showed.** A dead node's tasks got a new primary, but no flush, open or external read.

**Cause.** A claim lists the partition's folder, to find missing files, and passed a failure on.

**Fix.** If the listing fails or is late, the claim goes on, and each file is looked for with a GET of one byte.

**Test.** `a_partition_is_taken_over_while_listings_fail_and_a_missing_file_is_found_all_the_same`.

**Cost.** Such a takeover is up to 10 s later, and takes a GET for each file. A new partition and a manifest that was copied back still need a listing.
