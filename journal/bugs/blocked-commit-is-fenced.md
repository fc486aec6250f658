# A Rust task whose commit was blocked for a minute failed with `Fenced`

Found by a tester who checked the promises on Kafka. Fixed.

**How it showed.** Storage was away for 75 s after a task's tail was full. When it was back, the task's commit of 1 MB failed with `Fenced`, though it had no other owner. Commits of 100 kB went on. Nothing was lost.

**Cause.** A large transaction goes to the log as it is written. The commit then waited for room with Kafka's transaction open, and Kafka timed that out. A read that waited for a busy node would have done the same.

**Fix.** A transaction that has been open at the log for 30 s, and has sent nothing for 5 s, is aborted there. The client has all its records anyway, and sends them again with the commit. So no wait of a task's keeps one open, or holds up the log's readers.

At first that was so for any transaction after 5 s. A tester then had a job that wrote steadily over a slow link, and committed every 45 s. Each commit had to send it all, timed out after 30 s, and the job never got on.
Now such a transaction stays open, but for 52 s at most: a second tester had one grow for 75 s, and Kafka timed it out. The producer's queue is also bounded, at 10 MB, so that one which is sent again has a timeout for each batch and not one for all.

Those times were fixed at first, so a job that lowered `transaction.timeout.ms` was still fenced. The producer now tells its timeout, and the 30 s and the 52 s shrink in proportion.

**Test.** `a_log_with_a_lower_timeout_times_none_out`, `a_large_transaction_commits_or_aborts_after_any_wait`, and `one_that_grows_steadily_is_sent_only_once` with the one after it.

**Cost.** If a transaction has over 512 KiB for one store and then stalls after 30 s or more, the log gets what was written until then twice, and the commit waits until all is sent. That must take less than the log's own timeout.
With a lower `transaction.timeout.ms` it is sent again sooner, and has less time for that.
