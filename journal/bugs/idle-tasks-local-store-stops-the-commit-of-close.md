# Writes in `close` were lost if an idle task had written to a cached local store

Found by a tester, in [the commit of what `close` writes](stop-aborts-what-close-writes.md). Fixed.

**How it showed.** With `exactly_once_v2`, a task wrote in `init` to a remote store and to a logged local one, both cached, and had no input. At each clean stop, it and the tasks before it lost their writes in `close`.

**Cause.** Streams flushes such a task's caches after its last commit. The local store's changelog record was taken for one of a closed task's, which must not commit.

**Fix.** The changelog records of that flush commit with the first `close`, as the remote store's do.

**Test.** `CloseTransactionTest.evenIfThatHasARecordOfTheIdleTasksLocalStore`.

**Cost.** None. What such a flush sends to other topics still prevents the commit: it could be a final result, and Streams has forgotten by then that it was emitted.
