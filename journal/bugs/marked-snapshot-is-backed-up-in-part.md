# A backup by id was confirmed without one of its partitions

**Found by** an independent tester (a model), as t6-3 and t6-4, on [the fix of f1-1](snapshot-by-id-has-no-count.md).

**How it showed.** A Rust job's tasks each marked their own snapshot complete, and one had yet to take it. Or one partition had lost its manifest, and was rebuilt. `backup` and `restore` succeeded with 2 of 3 partitions.

**Cause.** Any mark was taken to mean that no task has yet to take the snapshot. Only Flink keeps that rule. And a lost manifest counted only while its partition was absent.

**Fix.** Only the marks of Flink's stores excuse a partition. One whose manifest was lost always counts.

**Test.** `a_mark_excuses_neither_a_rust_task_that_is_late_nor_a_manifest_that_was_made_anew`.

**Cost.** A Rust job with partitions that it no longer opens needs `--partitions N`, until those are dropped.
