# `verify --logs` failed a dropped partition that keeps snapshots

Found by an independent tester (a model), as f16-4. Fixed.

**How it showed.** It exited with 1, "was never opened, or was dropped", checked no file and mended no spare.

**Cause.** With the log's stand-in, every partition of the log was compared with the store, even one that has only snapshots.

**Fix.** As with Kafka, such a partition's files are checked, and it counts as not compared.

**Test.** The end of `verify_checks_a_partition_that_has_only_snapshots_and_needs_no_log_for_that`.

**Cost.** None.
