# If one task's `close` threw in a clean stop, other tasks lost their stores with logging off

Found by a tester, in [the commit of what `close` writes](stop-aborts-what-close-writes.md). Fixed.

**How it showed.** With `exactly_once_v2`, the first of four tasks on a thread wrote to a remote store in `close`, and threw. The other three lost what they wrote in `close`.
Two of them also had their stores with logging off erased, and no error said so.

**Cause.** The failed task's record stayed in the transaction, and was taken for an idle task's. The next task's commit was rightly refused, and after that every send threw.
When a record cache was flushed as its store closed, that exception made Streams delete the task's folder. Any other failure of that commit did the same.

**Fix.** The records of a task that has stopped are aborted before the next task closes. And no failure of `CloseTransaction` reaches a task: after one, the producer drops what it is given and commits nothing,
Streams is made to forget a failed send, and the remote stores stay usable until they close. That is how a stop went before there was such a commit.

**Test.** `FailedCloseTest`: a `close` that throws, and a send, an abort and each step of a commit that fail.

**Cost.** If a flush of a task's caches throws there, the thread's later tasks lose their writes in `close` too, with a warning, as after a failed commit.
