# After a move, a large task that emits on close never commits again
Bug `javastore-2`. Fixed, but for one emission of more windows than half of the memory has room for.

**How it showed.** The first record's emission scanned the whole store, inside its transaction. The broker aborted that after 10 s, the task was closed, and the same record started the same scan.

**Cause.** Rows are stored by key, so the index of the windows that close next is filled by a scan. That ran in one piece, when an emission first needed it.

**Fix.** The scan runs between polls, for 100 ms at a time, from when the task runs. Until it ends the thread processes no record, and the task's punctuators wait, since either could emit. The thread goes on committing and polling. It starts again in the same way when a quarter of the index's keys is left. An emission can still outrun the index: if one record closes more windows than fit, or if the job has named the store's supplier, so that nothing says beforehand that it emits on close. It then scans for itself, and the instance notes how far it had to go. If that costs the transaction, the next attempt finds all those keys in the index, which may take half of the memory for them.

**Test.** `EmissionAfterMoveTest`.

**Cost.** After each open such a task holds up its thread's input, and its own punctuators, for one scan of its store, which is minutes for tens of gigabytes. Scans come a third more often. An emission whose keys exceed half of `tidemark.memory.bytes`, at about 20 bytes each, still scans within its transaction, and starts over for ever if that times out: `anEmissionThatNoIndexCanHoldStillScansAtEachAttempt` is expected to fail. Streams emits in one call, so a cure needs unbounded memory, a local disk, or a second row for each window in the order of time. More memory, or a longer `transaction.timeout.ms`, gets such a job going.
