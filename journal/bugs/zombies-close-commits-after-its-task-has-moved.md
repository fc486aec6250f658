# With transactions, what a zombie wrote in `close` overwrote the new owner's rows

Found by a tester who was trying to break the fix of [a zombie's punctuator](zombies-punctuator-commits-a-transaction.md). Fixed.

**How it showed.** A rebalance took a thread's only task, and the instance was paused in a processor's `close`, which saves a row. Another took over and counted 100 payments.
The first woke and saved its row. The new owner replayed that, and its committed counts went 102, 103, 4. RocksDB keeps its row until it next restores.

**Cause.** Streams commits a revoked task and then closes its processors. What they write commits with the thread's next transaction, after the task has moved. With no task left, that one had no offset for the group to refuse.
Nor would an offset have helped once the thread had joined again. Writes in `init` of a task that is revoked before its first commit went the same way.

**Fix.** One rule, in `CommitFence`: a transaction with a record of a remote store commits only while the thread owns the task that wrote it, and with an offset, so that the group confirms that.
When Streams has suspended the revoked tasks, and before the group hears of it, the client flushes their record caches and commits. A clean stop [has its own way](stop-aborts-what-close-writes.md).
Any later commit of such a record is refused, and the thread gives its tasks up. The records are flushed before the offsets go, so that none reaches the log after the next owner's.

**Test.** `LastWritesTest`, on Streams 3.9, 4.2 and 4.4, and with `group.protocol=streams`.

**Cost.** One more commit in a rebalance, if a task has written since its last one.
The client calls one more private method of Streams.
