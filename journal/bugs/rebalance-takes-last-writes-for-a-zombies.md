# With `at_least_once`, what a processor saved in `close` was taken for a zombie's in an orderly rebalance

Found by a tester of the clients. Fixed.

**How it showed.** A processor saved five rows in `close` as its task moved, and that produce request took two seconds. The broker's fence refused the rows, or the next owner logged deletes over them.
Their input had been committed, and there was no warning. With RocksDB the changelog keeps them. The refusal also cost the old thread its other tasks, and what those saved in `close`.

**Cause.** Streams closes the processors after the revoked task's last commit. Their records were still in the record cache or the producer when the thread let the group give the task away.
[With transactions](zombies-close-commits-after-its-task-has-moved.md) the client already committed them before that.

**Fix.** At the same point, `ThreadContext.flushRevoked` flushes the record caches of each revoked task that has a remote store, and then the producers.
No failure of that reaches Streams, where it could end the thread. It is logged. If a send has failed, the thread gives its tasks up, since that may have been another task's, and no input is committed until then.

**Test.** `HandOverTest`, on Streams 3.9 and 4.4, with both group protocols and with cached stores. It also has sends that time out, and a cache that forwards to a closed processor.

**Cost.** A move waits for that flush: one round trip to Kafka, or up to `delivery.timeout.ms` while no broker answers.
If it fails, the writes in `close` may be lost, with a warning, and the thread's other tasks repeat their input since their last commit.
If it outlasts `max.poll.interval.ms`, the group takes all of the thread's tasks, and the thread is a zombie after all.
A task that is given up, and not revoked, [has only its producer flushed](close-that-throws-loses-its-rows-in-a-rebalance.md). One that is lost may have another owner by the time of its `close`.
