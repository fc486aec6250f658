# A deleted row was back after a hanging transaction, and the task waited in silence

Found by a tester, who saw the wait, and a developer, who read the code. Fixed.

**How it showed.** A broker of 3.9.2 rebuilt its producer state, found a hanging transaction, and became leader. The changelog's last stable offset went back to its start. The task waited for ever, said nothing,
and saved a fresh checkpoint at that offset each second. In a test, such a checkpoint vouched for a store that lacked a forgotten delete. So did an open, which took the store for being at the log's end.

**Cause.** The client assumed that log compaction has never passed the last stable offset. That holds only as long as the offset does not go back: another replica, or the same one earlier, may have compacted beyond it.

**Fix.** A store counts as in step only at the log's end, open transactions included. That goes for a renewed checkpoint, for an open, and for the time limit on what a task then restores.
If a transaction hides how far a store without a recent checkpoint is behind, the open waits for it. Both waits warn once a minute, with the changelog and the offset.

**Test.** The last four in `PausedOwnerTest`. The fix was not run against that broker.

**Cost.** One more request to Kafka for each open of a compacted changelog, each renewal and each look of an idle owner. An open that waits opens the store again about three times a second.
If `delete.retention.ms` is shorter than the wait for a killed owner's transaction, the store is replayed. That wait may also be warned of, once.

## In the Rust client and in imports

Found by the developer of that fix. A Rust owner renewed its checkpoints at the last stable offset, so an old backup came back with a deleted row. So it did if an owner that a restore had fenced brought it up to that offset.
An open waited for open transactions, but believed the offset if it went back just after that. And an import that stood before an open transaction saved a fresh checkpoint, however old its last one was.

**Fix.** The same rule, through `Changelog::written_end`. An owner renews its checkpoint at the log's end. Its open says to try again while the log has more than it can read, and a fenced owner waits until its own last commit shows.
An import renews its checkpoint only once it has all that was written when it looked. Without a recent one, it tries again until a transaction at or below its offset is decided.

**Test.** `nor_if_its_owner_has_run_on_beside_a_hanging_transaction` and the two after it, in virtual time. On a real broker, `an_open_transaction_renews_no_checkpoint_of_an_import` and the one after it.
Their transaction is only open: no test takes a real broker's last stable offset back.

**Cost.** One more client of Kafka in each process, and one more request for each store of an open and for each poll of an import.
When its checkpoint is due, an import waits up to 10 s for open transactions, and others may wait for their turn behind it. Without `--follow`, one that has no recent checkpoint fails if the transaction outlasts its three attempts.
