# A clone without rows in its changelogs lost them silently

**Found by** the review of c591417b, as known-2 of c591417b.

**How it showed.** A Streams clone made with `--never-on-rocksdb` counted from nothing on RocksDB. An independent tester (a model) showed the same on Tidemark, as t3-3: after a trim to the durable offset, an empty store no longer stopped the job.

**Cause.** Its first rows were in no changelog. Only one record told so, which RocksDB ignores and a trim removes.

**Fix.** The flag is gone. An existing such clone gets its rows into changelogs if it is cloned again. See [the design](../a-clone-reserves-its-partitions.md).

**Test.** `a_streams_clones_changelog_has_all_its_rows`, which also finds the flag refused, and `aCloneThatGoesBackToRocksDbHasItsFirstRows`.

**Cost.** Every Streams clone writes its rows to Kafka. Scripts that give the flag must drop it.

**Still open** for a clone that was made with the flag, until it is cloned again. The same tester's t3-16 is the same loss on the client of 0.1.0. After a trim, nothing in Kafka tells such a changelog from another. The expected failure is `an_earlier_clone_without_rows_is_replayed_from_a_trimmed_changelog`.
