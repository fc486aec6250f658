# A deleted row is back if log compaction is turned off while its store is behind

Found while trying to break `streams-4`. Open.

**How it shows.** A store is behind for longer than `delete.retention.ms`, and log compaction removes a delete that it lacks. The topic's `cleanup.policy` is then changed to one without `compact`.
The next open takes the log for whole, and keeps the row.

**Cause.** An open asks for a checkpoint only if the topic is compacted now.

**What is left to try.** The old checkpoint shows that the topic was compacted, so an open could stop. But that change of policy is also [the operator's way](../../docs/repair.md#when-a-log-covers-a-store)
to keep a store that its log no longer covers. A fix needs another way to say so first.

**Test.** `AutomaticDropTest.aDeletedRowIsBackIfLogCompactionIsTurnedOffWhileTheStoreIsBehind` is expected to fail.
