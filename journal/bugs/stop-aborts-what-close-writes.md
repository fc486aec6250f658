# With transactions, what a processor wrote in `close` was gone after a clean stop

Found by a developer while fixing [a zombie's `close`](zombies-close-commits-after-its-task-has-moved.md). Fixed.

**How it showed.** A processor saved a row in `close`, and its instance was stopped and started. The row was not there. RocksDB has it, until that store is next restored.

**Cause.** Streams closes the processors after its last commit, and aborts what they write. RocksDB's files keep those uncommitted rows. A remote store has only what its changelog has committed.

**The first attempt** committed that transaction as the producer closed. A tester then saw a final result committed twice, with no fault. A record that `close` forwarded had closed a window.
Its result committed, but not what says that it was emitted: `suppress` logs that only in Streams' own commit, and an emission on close keeps it with the input's offset. The tasks were closed by then, and could give neither. It was undone.

**Fix.** `CloseTransaction` has Streams commit the task once more, just after its last processor has closed. The task still has its stores and its buffered input then, so that commit has all of the above, and the group fences it.
It is made only if a remote store has a record in it, and only if every `close` of the task has returned. What tasks without a remote store have sent in their `close` is aborted first, as it was before.

**Test.** `LastWritesTest.soItHasAfterAStop` and the one after it, and `CloseTransactionTest`, which also has the run that broke the first attempt.
A job that kept a counter in memory and saved it only in `close` was stopped ten times under load, with six tasks on two threads, on 3.9 and on 4.4 with both group protocols. No count was lost or repeated.

**Cost.** A stop takes one more commit for each task that writes in `close`. What that task forwards in `close` is now committed too, as it is in a rebalance. If that commit fails, the writes are lost with a warning,
and so are those of the thread's later tasks, [but nothing else](failed-close-erases-other-tasks-stores.md). The client uses four more private fields of Streams, and one method.

**What is left.** Streams also flushes record caches after its last commit. That sends something only for a task that has written in `init`, and has had no input or punctuation since. If the transaction then also gets a record of
a task that is not ours to commit, or whose `close` has thrown, or one that this flush forwards, it can be neither committed nor aborted: the first is the failed attempt above, and the second fails the idle task's store before its processors have closed. The tasks up to the idle one then lose their writes, with a warning.
`soItDoesIfATaskWithoutARemoteStoreHasAddedToThat` and `orATaskWhoseCloseHasThrown` are expected to fail.

On Streams 4 an emission on close has no offset to be noted in until its task has had input. So a task that has had none, and whose `close` closes such a window, commits nothing either.
When it did commit, that window was emitted twice. `soItIsIfTheTaskHasHadOnlyAPunctuationSinceItsStart` is expected to fail.

**Later.** Both cases are fixed: a task commits after its `init`, and `CommitFence` notes an emission in an unmoved offset. See [weaker-modes-are-chosen](../weaker-modes-are-chosen.md).
And the commit [no longer needs a remote store](stop-aborts-what-close-only-forwards.md).
