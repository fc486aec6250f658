# A Rust task whose commit was blocked for a minute failed with `Fenced`

Found by a tester who checked the promises on Kafka. Fixed.

**How it showed.** Storage was away for 75 s after a task's tail was full. When it was back, the task's commit of 1 MB failed with `Fenced`, though it had no other owner. Commits of 100 kB went on. Nothing was lost.

**Cause.** A large transaction goes to the log as it is written. The commit then waited for room with Kafka's transaction open, and Kafka timed that out. A read that waited for a busy node would have done the same.

**Fix.** A transaction that has been open at the log for 5 s is aborted there. The client has all its records anyway, and sends them again with the commit. So no wait of a task's keeps one open, or holds up the log's readers.

**Test.** `a_large_transaction_commits_or_aborts_after_any_wait`.

**Cost.** If a transaction has over 512 KiB for one store and then lasts for over 5 s, the log gets what was written until then twice, and the commit takes longer.
