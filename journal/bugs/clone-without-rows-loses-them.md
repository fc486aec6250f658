# A clone without rows in its changelogs lost them silently

**Found by** the review of c591417b, as known-2 of c591417b.

**How it showed.** A Streams clone made with `--never-on-rocksdb` counted from nothing on RocksDB. An independent tester (a model) showed the same on Tidemark, as t3-3: after a trim to the durable offset, an empty store no longer stopped the job.

**Cause.** Its first rows were in no changelog. Only one record told so, which RocksDB ignores and a trim removes.

**Fix.** The flag is gone. See [the design](../a-clone-reserves-its-partitions.md).

**Test.** `a_streams_clones_changelog_has_all_its_rows`, which also finds the flag refused, and `aCloneThatGoesBackToRocksDbHasItsFirstRows`.

**Cost.** Every Streams clone writes its rows to Kafka. Scripts that give the flag must drop it.

**A clone that was made with the flag** gets its rows from [`tidemark export`](../export.md), under its own name: `an_earlier_clone_without_rows_gets_them_from_an_export`. The same tester's t3-16 is the same
loss on the client of 0.1.0, and that mends it too. Until then neither RocksDB nor an earlier client can be stopped, since none of this release's code runs in them.

**Still open** until that export: after a trim, `import` and the replay after a `drop` begin without those rows. On an empty cluster `rebuild` now refuses
(`a_trimmed_changelog_is_not_rebuilt_into_an_empty_cluster`), and [an open stops](drop-before-a-restore-lets-a-job-start-empty.md) if Kafka still shows that the job has used Tidemark. The expected failure is `an_earlier_clone_without_rows_is_replayed_from_a_trimmed_changelog`.

**Why no fix is possible for that.** The earlier release left two traces: the mark, which the trim has removed, and the snapshot `origin`, which an empty cluster lacks and a drop may delete. Without them Kafka and the cluster
hold just what they would for any job whose changelog was trimmed. For such a job `drop` and `import` are the operator's word to begin with what is left, and the only way on without a backup. To stop wherever an `origin` was kept
would take that way from every clone, and still miss the other cases. `rebuild` and an open, which have no such word, already refuse.
