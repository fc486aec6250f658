# A chain of async reads overflowed the stack

state-5 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** `StackOverflowError` after 1,275 cached reads, each in the last one's callback.

**Cause.** A hit gives a completed future, whose callback runs on the caller's stack.

**Fix.** Every 64th call of a record looks at the stack. Beyond 1,024 frames, its answer comes as mail. A plain count would also have deferred calls in a wide loop.

**Test.** `aLongChainOfCachedReadsDoesNotOverflowTheStack`.

**Cost.** Timers and [operators that wait](../flink-overlap.md) never defer. Such a chain overflows there, as on RocksDB, and now on a cold cache too.
