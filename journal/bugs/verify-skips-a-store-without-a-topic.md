# `verify` found no fault in corrupt files

**Found by** the review of c591417b, as operate-6 of c591417b.

**How it showed.** Two stores had lost their topics. With a corrupt file and a corrupt manifest, `verify` exited with 8.

**Cause.** Partitions without a changelog were only printed.

**Fix.** Their files are checked, as those of a store without a log are.

**Test.** `verify_names_partitions_that_only_the_log_or_only_the_store_has`.

**Cost.** None.
