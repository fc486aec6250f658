# `verify` passed over a partition that had only snapshots, and needed a log for Flink

Found by an independent tester (a model), as t9-2 and t9-3.

**How it showed.** After `drop --snapshots keep`, or a restore of a store without a log, it exited with 0 though a checkpoint's file was corrupt. And it asked for `--kafka` on a site that has none.

**Cause.** It listed only the partitions that exist, and always asked the log for its own.

**Fix.** It also checks the files of each partition that has a snapshot. It asks for a log only if a store has one.

**Test.** `verify_checks_a_partition_that_has_only_snapshots_and_needs_no_log_for_that`.

**Cost.** It reads the job's manifests once more.
