# A clean stop left a store behind its changelog, if a processor wrote in `close`

Found by a tester of the clients. Fixed.

**How it showed.** After a long rest the job would not start, if its changelog had been trimmed meanwhile. With a compacted one, it dropped the store and replayed all of it. No answer was wrong.

**Cause.** Streams closes processors after its last flush. With `at_least_once` their records still reached Kafka, but only a flush puts them in the tail.
With `exactly_once_v2` they were [aborted](stop-aborts-what-close-writes.md), which left more offsets beyond the store than its one marker.

**Fix.** Without transactions, a clean stop flushes before each store closes. With them, those writes are now committed.

A second tester found that one idle task kept all the others from that flush. On 4.4 Streams throws from such a task's put in `close`, between the store and the send, and we took that for a put under way.
That row is in no changelog, so it is gone. RocksDB keeps it until its next restore.

**Test.** `CloseTransactionTest.theStoreHasWhatCloseWritesBeforeTheJobStartsAgain`, and the one after it.

**Cost.** One more flush in a stop, for each task that writes in `close`.
