# A deleted row was back after a hanging transaction, and the task waited in silence

Found by a tester, who saw the wait, and a developer, who read the code. Fixed in the Java client.

**How it showed.** A broker of 3.9.2 rebuilt its producer state, found a hanging transaction, and became leader. The changelog's last stable offset went back to its start. The task waited for ever, said nothing,
and saved a fresh checkpoint at that offset each second. In a test, such a checkpoint vouched for a store that lacked a forgotten delete. So did an open, which took the store for being at the log's end.

**Cause.** The client assumed that log compaction has never passed the last stable offset. That holds only as long as the offset does not go back: another replica, or the same one earlier, may have compacted beyond it.

**Fix.** A store counts as in step only at the log's end, open transactions included. That goes for a renewed checkpoint, for an open, and for the time limit on what a task then restores.
If a transaction hides how far a store without a recent checkpoint is behind, the open waits for it. Both waits warn once a minute, with the changelog and the offset.

**Test.** The last four in `PausedOwnerTest`. The fix was not run against that broker.

**Cost.** One more request to Kafka for each open of a compacted changelog, each renewal and each look of an idle owner. An open that waits opens the store again about three times a second.
If `delete.retention.ms` is shorter than the wait for a killed owner's transaction, the store is replayed. That wait may also be warned of, once.
