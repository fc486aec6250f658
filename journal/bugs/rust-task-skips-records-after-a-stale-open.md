# A Rust task could skip committed records if a deposed leader answered its open

A lead of an independent tester (a model), by reading. In 200 opens beside a deposed leader it never showed, but in 23 only the second of two checks stopped it.

**How it showed.** In the test, a record is committed beyond the end that the open was told. The task's first commit succeeded, and its segment spanned that record without having it.

**Cause.** The open trusted the log's end if the admin client and the producer agreed on it. Both may ask a deposed leader.

**Fix.** Before the transaction that first writes a store ends, the producer compares its first record's offset with that end, and reads any gap. If a committed record is there, the task gets `Reopen`.

**Test.** `records_beyond_the_end_that_an_open_was_told_stop_its_first_transaction`.

**Cost.** One more round trip in each store's first transaction.

## Its rest: an old position, and old rows

Found by reading that fix. An open could still take its position from a deposed leader, and read its input again onto rows that had it. Or it read old rows from a store that it never wrote.

**Fix.** The open's probe now comes before it reads the position, which must reach the probe's offset. And each position has a header with the offset that each changelog had reached. An open that is told less gets `Reopen`.
The check of first records stays, for a position that has no such header.

**Test.** `a_deposed_leader_gives_no_open_an_old_position` and `nor_old_rows`, through a proxy that gives an old end.

**Cost.** 24 bytes for each store in each commit. `tidemark position` makes one more transaction for each task. If Kafka has truly lost the records, the task stays shut until that command answers for it.
