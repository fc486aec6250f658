# A stream thread died of "Unhandled error in EndTxnResponse"

Found by `FaultTest`, once, after a broker's fault. The output was right. Fixed.

**Cause.** It is a race in Kafka's transaction coordinator, as 4.4.0's sources have it. `abortTimedOutTransactions` marks a transaction as about to be fenced, lets go of its lock, and then aborts it.
A commit between those steps passes the check for pending transitions, which exempts that mark. Only an abort clears the mark, so preparing the commit throws, and the broker answers `UNKNOWN_SERVER_ERROR`.
The producer takes that for fatal, and Streams ends the thread.

The gap is tiny. But `FaultTest` freezes a broker for 12 s, and a transaction times out after 10. So that broker wakes with its timer due and commits in its sockets.

**Evidence.** `CommitDuringTimeoutTest` runs the timer's task of an unchanged broker, and commits between its steps. Stock Streams on RocksDB dies with that message, and so did our client.
The failed run's logs were lost. So that it met this very race is an inference: we found no other way to that answer in the coordinator.

**Fix.** `ProducerWrapper` already took the answer that comes just after the abort for a fencing. It now does the same with this one. The thread gives its tasks up and makes a new producer, which settles the transaction
whatever became of it. The error has no class, so it is known by its text, which the test pins. `FaultTest` is unchanged: to excuse this death there would have left users with it.
