# With `at_least_once`, a `close` that threw in a rebalance lost what all of its thread's tasks saved

Found by a tester who was trying to break [the flush before a move](rebalance-takes-last-writes-for-a-zombies.md). Fixed.

**How it showed.** On Streams 3.9.2 a processor put five rows in `close` and then threw, and that produce request took two seconds. The next owner refused the rows, or logged deletes over them. So it did for the thread's other task. RocksDB kept all.

**Cause.** The exception skips that flush and ends the thread. The thread then left its group before its stores' producers were flushed, which Streams does not know of.

**Fix.** They are flushed before the consumer unsubscribes or closes.

**Test.** `HandOverTest.alsoIfTheCloseThenThrows`.

**Cost.** A thread leaves its group only after that flush: up to `delivery.timeout.ms` later while no broker answers.
What `close` writes is still lost if that flush times out, or in a task that was given up since its own read failed. Such a task has in effect crashed.
