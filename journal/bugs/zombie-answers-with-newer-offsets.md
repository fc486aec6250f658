# A frozen task gave a snapshot its old rows with a newer owner's offsets

**Found by** an independent tester (a model), as t3-13 of c591417b.

**How it showed.** An instance on RocksDB had taken the task over. The frozen one woke during `snapshot create`, and the clone skipped 50 records.

**Cause.** The task read the offsets from its group, and relied on a newer owner having fenced its stores.

**Fix.** After that read, it checks that it is still a member of the group.

**Test.** `aTaskThatHasLeftItsGroupGivesNoSnapshotWithANewerOwnersOffsets`.

**Cost.** One more request to Kafka for each task's snapshot, on its stream thread.
