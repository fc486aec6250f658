# A slow broker made a healthy Rust task's first commit fail

Found by the tests on Kafka, under load. [The check for skipped records](rust-task-skips-records-after-a-stale-open.md) had caused it.

**How it showed.** The commit gave `Reopen`, though only aborted records lay before its first.

**Cause.** A read that had given nothing for 500 ms was taken for a record.

**Fix.** The check uses the search for a first record, which waits until the client's timeout. So does the check for a job that starts over, which had a loop of its own.

**Test.** `records_beyond_the_end_that_an_open_was_told_stop_its_first_transaction`, whose fetches now take 2 s.

**Cost.** None.
