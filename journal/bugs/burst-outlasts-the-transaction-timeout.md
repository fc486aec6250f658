# A Rust transaction that ended in a burst was timed out, and its only owner got `Fenced`

Found by a tester who tried to break [an earlier fix](blocked-commit-is-fenced.md).

**How it showed.** Over a link of 1 MB/s, a transaction wrote 600 KB every 3.5 s for 46 s, and then 28 MB at once. Its commit failed with `Fenced` at 66 s. Nothing was lost, but a job that repeats this never commits.

**Cause.** A transaction that has been open at the log for 52 s is aborted there, and sent again with its commit. But the committer looked at the time only when it had no batch queued.

**Fix.** It also looks before each batch. A commit that is next in the queue still goes ahead, since an abort would be no faster.

**Test.** `one_that_ends_in_a_burst_is_not_timed_out`.

**Cost.** Such a transaction is sent twice, even if it would have ended just in time.

## On a slower link

known-32 of c591417b. An abort first waits until Kafka has all that the producer has queued, up to 10 MB: only the acknowledgements tell where the log ends. It has 8 s for that, and until Kafka next looks for late transactions, which it does every 10 s.
So on a link slower than about 1.3 MB/s the transaction could still time out.

**Fix.** From its 30th second on, a transaction waits for each batch to be delivered. One that is sent again does not, since it has the least time to spare.

**Test.** `nor_if_its_abort_waits_long_for_the_producers_queue`, on a log that models the queue. It was not run over a slow link to Kafka.

**Cost.** Such a transaction sends one batch for each round trip.
