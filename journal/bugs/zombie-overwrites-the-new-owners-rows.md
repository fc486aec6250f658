# With `at_least_once`, a zombie overwrites the new owner's rows

Bug `streams-2`, found by the reviewers of `c677d2f`. Fixed for the owners of a Tidemark job. Open for the cases at the end, where [the broker's fence](zombie-wakes-while-no-owner-runs.md) is not in force.

**How it showed.** An instance was paused until its task had moved, woke, and flushed its record cache. The new owner found those
records, opened again and took them: 103 payments were counted as 3. The audit passed, since it took the changelog for the truth.

**Cause.** Without transactions nothing fences a producer, and we had decided that whatever the changelog has is committed. A check before
each send cannot mend that, since the pause can come between the two.

**Fix.** The zombie's input offsets are refused, so none of its late records is needed.

- An owner that finds another's records first confirms that it is still a member of the group. It leaves them out, and at its next poll
  logs those keys again with its own rows, or deletes. Its segments wait for that and go as one, so the store stays an exact prefix of the changelog,
  and `verify`, an import and RocksDB need no new rule.
- The owner may stop first. So each record [names its owner](../../docs/internals/kafka-rows.md#a-zombies-records), and a replay does the same for each record that follows one of a later owner.
  Owners are ordered by the changelog's end at their open. Epochs alone start over on a new cluster, where every new record would look late.
- The last records below the store's offset tell which owners have written. If they are trimmed, the first late record shows it itself: it
  is not at the offset that its writer expected.
- The delete of a window that only the zombie had reached does not move the owner's stream time.

**Test.** `ZombieTest`, with a real job that is judged by its input. The audit's `ZombieChecker` tells late writes by the lives that made them.

**Cost.** About 20 bytes for each changelog record without transactions, before compression, and a copy of its `ProducerRecord`. One or two more reads of the changelog for a replay.
After a zombie, a read and a record for each of its keys, while the store's offset waits. That replaces giving up all the thread's tasks.

**What is left.** The broker now [refuses most such records](zombie-wakes-while-no-owner-runs.md). The rest of this entry is about those that it takes.

Until an owner has logged the keys again, the changelog's last word is the zombie's. [`rebuild`, an import, an owner with transactions](zombie-had-the-last-word.md) and
[a replay past a gap](zombie-brings-a-deleted-row-back.md) do not take it, and [a store that has the rightful row is not dropped](drop-loses-a-row-that-a-zombie-overwrote.md). In four cases no reader can help. Each has its expected failure in `ZombieTest`:

| case | why no reader can help | test |
| --- | --- | --- |
| RocksDB restores the changelog. | Nothing of ours runs, and the zombie can write after our last owner has gone. | `rocksDbRestoresAZombiesRowThatNobodyHasReplaced` |
| The zombie was on RocksDB, and no owner ran. | It names nobody. A rightful owner on RocksDB leaves the same changelog, and to skip that one's records would lose them. | `aReplayTakesTheRowOfAZombieOnRocksDb` |
| The store is gone, and log compaction has removed the rightful record. | The value is nowhere. After any gap, a key that only the zombie wrote looks the same, and is taken too. A replay that resumes beyond the last gap takes it for such a key, and has no row. | `aStoreThatIsMadeAnewAfterLogCompactionHasTheZombiesRow`, `aReplayThatResumesBeyondTheGapHasNoRowAtAll` |
| Log compaction has removed the owner's delete, and records above the store's offset. | Those may have been the zombie's, or an owner's puts that never reached the store. The changelog is the same. | `aGapAmongAZombiesOwnRecordsBringsARowBackWhoseDeleteIsGone` |

So the record would have to be kept out of the changelog. The zombie cannot do that, since it may pause after its last check. Only the broker can, and it refuses a record for one reason that an owner controls: the producer's epoch.

We tried to raise that without transactions, on a real broker. `Admin.describeProducers` lists a partition's idempotent producers, and `Admin.abortTransaction` writes a marker with any epoch for each:

- With the epoch + 1, the zombie's next send failed. Its producer then raised its own epoch, and the send after that was taken.
- With the highest epoch, every send failed. That also shuts out the same thread when it rightly gets the task back, since Streams keeps its producer.
- A producer that had not yet written to the partition was not listed, and all its sends were taken. That is the zombie of this bug, whose writes were still in its record cache.
- It needs `Alter` on the cluster, with which a job could abort anybody's transactions.

What worked is [one producer id for all the owners of a changelog](zombie-wakes-while-no-owner-runs.md). That entry also says where it is not in force, and how a `transactional.id` failed.
With `exactly_once_v2` on all instances there is no such case.
