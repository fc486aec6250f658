# A deleted row is back if a changelog's settings are changed and changed back while its store is behind

Found by a developer while trying to break [the memory of log compaction](log-compaction-turned-off-hides-a-forgotten-delete.md). known-13 of c591417b. Fixed in part: see the last section.

**How it shows.** A store lacks a delete, as after a crash. Before its next open, somebody turns log compaction on or lowers `delete.retention.ms`, Kafka removes the delete, and the setting is changed back.
The open finds the settings that it knows, and keeps the row. RocksDB does too, if it has kept its files.

**Cause.** Kafka keeps no history of a topic's settings, and a consumer sees the same gap for a removed record as for a transaction's marker.

**What was tried.** An open read the records that its store lacked, and started over if it found a gap.

- With one missing offset at a time allowed for markers, it missed the test's delete, which is in the middle of a transaction. It also took an aborted transaction for log compaction.
- With none allowed, it caught the delete. But every transaction ends in a gap, so ordinary crashes ended in a full replay, or in a stop on a trimmed log. That failed eight other tests.
- Without transactions a gap does show log compaction, but not that a delete is gone, and it is usual on a compacted topic.

To keep checkpoints for every topic would not do either: they go by `delete.retention.ms`, and the test takes no time at all.

**A second attempt,** in the Java client, trusted no setting and no gap. It used two facts about log compaction:

- It works from the oldest record on. So two records of one key that are both still there, before the first gap, show that it has not reached any record that the store lacks.
- A forgotten delete takes the key's older records with it. So on a changelog that starts at offset 0, a store lacks one exactly if it has a row whose key has no record.

An open of a store that was behind looked for such a pair in the last 10,000 offsets. Without one it compared all keys, as [the check before a drop](../../docs/repair.md#when-a-log-covers-a-store) does, and started over if a row had no record.
That made the test pass, and broke no other in its class. We did not keep it, since the bug that it brings is the worse one. After a crash with transactions there is nearly always a gap. A store that only gains new keys,
as one that removes duplicates does, has no pair, and nor has any store whose last records were compacted in the usual way. Such an open read the whole store and the whole changelog, once for each few million keys.
So ordinary crashes broke the promise that a task moves in seconds whatever its size (P9), to guard against two changes of a setting during one outage.

**Why more knowledge of the gaps would not do.** A reader of Kafka's raw batches, or a count of records in a header, could tell a marker from a removed record. Neither tells what that record was.
Take a store with a row `k`, and two histories of the three records that it lacks:

| | offset 10 | 11 | 12 | `k` should be |
| --- | --- | --- | --- | --- |
| the usual log compaction | put `a` | put `b`, removed | put `b` | there |
| hurried, and changed back | put `a` | delete `k`, removed | put `b` | gone |

The store, the checkpoint, the settings and the batches from offset 10 on are the same. The two differ only in whether `k` has an older record, which can be anywhere, and `k` can be any row. So a right answer needs all keys of both,
whenever log compaction has passed a store's offset. If `k`'s record was trimmed, they do not differ at all, and **no rule can give the right rows in both.** An open could only stop in both, and wait for an operator after an ordinary crash.

**A third look, for a cheaper fix,** built nothing. Each idea fails before that:

| idea | why not |
| --- | --- |
| Tell markers from removed records, and compare all keys only if a record was removed | That spares most crashes. But a replay that is resumed, as when a task moves during its restore, nearly always has removed records ahead of it, and so may an import that was stopped or a backup. Each would compare all keys, or start over. A large store whose task moves now and then might never finish. |
| Log two records of one key now and then, so that the second attempt always finds a pair | The same. The pair shows only that log compaction has not come, and in those cases it has. |
| Log one delete of a key that is never used, and see whether it is still there | Kafka fixes the time at which a delete goes when it first compacts that batch. So that delete may stay for its day, while a later one goes at once under the lowered setting. |
| Log such a delete, with a number, in every transaction | A missing number would show it, even after the usual log compaction, but see below. And RocksDB logs none, so it does not help after a time on RocksDB or for an import. It adds up to 864,000 deletes a day to each partition, which every restore and every other reader of the changelog gets. |
| Watch the settings | Nothing of the job runs meanwhile, and the nodes do not talk to Kafka. No request gives the history of a topic's settings, or a version of them. |
| Hold log compaction back | A setting can be changed with the others. An open transaction would do it, but times out, and holds up every reader. |

So for records that RocksDB wrote, a right answer costs a read of the whole changelog whenever log compaction has passed the store, and on a trimmed one there is none.

**The numbered deletes were then tried** for our own records, with a transactional producer on a real broker. They miss the very delete that they are to show. A transaction had a row's delete and then its number, and the log's segment rolled between the two.
With `delete.retention.ms` at 0, log compaction removed the row's delete, and left that transaction's number and the next one's. Kafka removes a delete only in a later pass than the one that first meets it, and it met the number one pass later.
So an open would have found every number, and kept the row. To put the number first fails the other way round, as the table's third row tells. We did not build it into the store.

Run `tidemark rebuild` after such a change, if a store was behind meanwhile.

## The fix

It is the table's first idea. An open of a store that is behind looks for a *hole* in the offsets that it lacks: one with neither a record, committed or aborted, nor a marker. Only then does it compare all keys, and it starts over if a row has no record.
Owners in Java and Rust do so, and so does an import. After an ordinary crash there is no hole, since log compaction leaves the newest segment alone.

Neither of Kafka's clients shows markers. Java reads the batches' headers from its consumer's fetch responses (`BatchHeader`). Rust goes by librdkafka's statistics, which count a marker as a message (`holes.rs`).

**Test.** `LogCompactionTest.onTidemarkItStaysDeleted` and `a_row_stays_deleted_though_the_topics_settings_are_changed_and_changed_back`, on real brokers. `onlyLogCompactionMakesAnOpenCompareAllKeys` guards the cost.

**Cost.** Such an open makes one more consumer, and reads what it lacks twice. With a hole it reads the whole store and changelog, once for each few million keys. A restored backup, or a store that ran on RocksDB meanwhile, may well have one.

**Left open.** A trimmed log, where no rule can be right, as shown above: `aDeletedRowIsBackIfATrimmedTopicsSettingsAreChangedAndChangedBack`. A clone's changelog counts as one.
A replay of over ten million offsets is not checked when it resumes, or it might never end. Nor is a job whose wrapper hides Kafka's consumer.

**The stop on a trimmed log was then built and run,** as the review had proposed: the open compared keys after a hole there too, and stopped if a row had no record. The deleted row no longer came back.
But the same open stopped a healthy job, whose lacking records had only been overwritten and compacted as usual: `aRowWhoseRecordWasTrimmedOutlastsTheUsualLogCompaction`. A backup that is restored over a trimmed, compacted changelog is in just that state.
The only way on would be `rebuild --keep-rows`, which keeps the deleted row too, and an operator who is asked at each restore learns nothing from the question. We did not keep it.
