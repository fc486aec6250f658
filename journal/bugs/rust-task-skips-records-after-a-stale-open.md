# A Rust task could skip committed records if a deposed leader answered its open

A lead of an independent tester (a model), by reading. In 200 opens beside a deposed leader it never showed, but in 23 only the second of two checks stopped it.

**How it showed.** In the test, a record is committed beyond the end that the open was told. The task's first commit succeeded, and its segment spanned that record without having it.

**Cause.** The open trusted the log's end if the admin client and the producer agreed on it. Both may ask a deposed leader.

**Fix.** Before the transaction that first writes a store ends, the producer compares its first record's offset with that end, and reads any gap. If a committed record is there, the task gets `Reopen`.
A store that a transaction only reads is not checked.

**Test.** `records_beyond_the_end_that_an_open_was_told_stop_its_first_transaction`.

**Cost.** One more round trip in each store's first transaction.
