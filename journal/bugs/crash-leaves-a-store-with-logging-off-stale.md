# A crash leaves a store with logging off stale, where the manual said that it is erased

Seen by an independent tester (a model). [An earlier entry](unlogged-store-is-kept-with-wrong-rows.md) had noted it. **Open.**

**How it shows.** With `exactly_once_v2`, an instance restarts cleanly, is killed, and starts on the same disk. A logged count was 23, and the stores in `tidemark.allow.unlogged.loss` had 10 or nothing.
It showed on Streams 4.4.0 and 3.9.2, and on 4.4.0 with RocksDB alone.

**Cause.** Streams sees no sign of that crash, and RocksDB has only what it had flushed. Why each version misses it was not traced.

**Fix.** None was built: it was reproduced too late to test code that deletes stores. The fix to try is a file of our own in the task's folder, from before its stores open until they have closed cleanly.
A start that finds it would have Streams wipe the folder. It must outlast a time as a standby, or a clean stop would erase those stores.

**Test.** `aCrashLeavesNoStaleRows` is expected to fail.
