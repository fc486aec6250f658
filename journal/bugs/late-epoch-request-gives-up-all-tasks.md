# After two broken connections, a stream thread gave up all its tasks

Found by a tester of [the fix for a late commit](late-commit-counts-a-record-twice.md), which caused it. Open.

**How it showed.** On Kafka 3.9.2, a proxy cut off a commit, and then the producer's next request to its coordinator, which it delivered 2 s later. The thread gave up its tasks, and Streams erased their local stores.
One of those had logging off, which `tidemark.allow.unlogged.loss` permitted, and its row was gone. The remote store and the count were right. On RocksDB, and before that fix, the thread kept its tasks.

**Cause.** After a connection has closed during a commit, `EpochGuard` asks for a new producer epoch. Kafka's producer repeats that request if its connection breaks too, and the first copy may still arrive.
The broker aborts any open transaction of that transactional id before it looks at the request's epoch. So the thread's next transaction is fenced. With transaction version 2 the guard sends no request.

**Fix.** None was built. We weighed these:

- Nothing in the request can make the broker ignore a late copy, and no wait is long enough to rule one out.
- Not to repeat the request leaves the producer without its epoch, and the thread gives its tasks up then too.
- A new producer with another transactional id would be out of the copy's reach. But a restarted process would not know that id, and so could not abort its open transaction. That is too large a change to make without a long test.
- To undo the guard brings back a wrong count, which is worse and needs only one broken connection.

**Test.** `LateRequestTest.aLateRequestForAnEpochMakesNoRecordCountTwice` has the fault, and checks the count. `aLateRequestForAnEpochCostsTheThreadItsTasks` counts the task's starts, and is expected to fail. This is known-48 of c591417b.

**Cost.** The aborted transaction's input is processed again, and local stores with a changelog are restored.
