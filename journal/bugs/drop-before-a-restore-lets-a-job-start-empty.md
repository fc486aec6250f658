# The drop before a restore let a running job start empty

This is t3-8 of c591417b. Found by an independent tester (a model).

**How it showed.** The manual said to drop a corrupt manifest before the restore. In between, a Streams job began with what its trimmed changelog had left, and committed wrong rows.

**Cause.** An operator's drop notes no replay, so an open may begin wherever the log starts.

**Fix.** `restore --from --drop-corrupt` reads and checks the backup, and then makes the drop itself, with a replay. Its prompt says so. Opens on a trimmed log stop until it is done. Our first fix needed no flag. An independent tester (a model) showed that it deleted the only files of later rows if the log no longer reached the backup (f4-2), which the command cannot tell.

**Test.** `a_corrupt_manifest_is_replaced_by_a_backup_once_that_has_proved_sound`.

**Cost.** That partition's backup is read twice.

## On an empty cluster

A job that came up there before its restore did the same. No node can tell that from a job that comes from RocksDB, but Kafka can: it has the checkpoints of the job's earlier store.
So `LostStore` stops an open if the cluster never had the partition, the job has a checkpoint or a record with our header, and the changelog is trimmed. A clone's changelog counts as whole.
At first so did one whose first record had expired, and only checkpoints counted. An independent tester (a model) got past that with a late record (f10-1), and with a topic that is not compacted (f10-2).
`LostStoreTest` has both sides. To stop on every trimmed changelog would have refused jobs that move in with windows.

Without a backup the operator must now run `tidemark import`.

With neither a checkpoint nor a record left, that check was blind. It now goes by the job's input offsets too, whose metadata name the changelog. And it stops any job whose topic has no retention, since only an operator can have trimmed that.
The tests are `withoutEitherItsInputOffsetsShowIt` and `aTrimOfATopicWithoutRetentionStopsAnyJob`. The cost is that a job which moves in from RocksDB with such a topic needs `tidemark import` first.

**Open:** the topic has retention, and Kafka has forgotten the job's records, checkpoints and input offsets, which takes seven days by default. Then Kafka and the cluster hold just what they would for a job from RocksDB whose records have expired, so no check can tell the two apart.
`aJobBeginsEmptyIfKafkaHasForgottenAllOfIt` is expected to fail. A plain `drop` remains the operator's word to replay what is left.
