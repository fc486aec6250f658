# After a move, a large task that emits on close never commits again
Bug `javastore-2`, found by the reviewers of `c677d2f`. Fixed.

**How it showed.** The first record's emission scanned the whole store, inside its transaction. The broker aborted that after 10 s, the task was closed, and the same record started the same scan.

**Cause.** Rows are stored by key, so the index of the windows that close next is filled by a scan. That ran in one piece, when an emission first needed it.

**Fix.** The scan runs between polls, for 100 ms at a time, from when the task runs. Until it ends the thread processes no record, and the task's punctuators wait, since either could emit. The thread goes on committing and polling. It starts again in the same way when a quarter of the index's keys is left.

An emission can still outlast its transaction. It scans for itself if it closes more windows than the index has room for, or if the job has named the store's supplier, so that nothing says beforehand that it emits on close. And on a cold node its lookups alone can take too long.
So the instance notes how far each emission has asked. If the task opens again and that was not committed, the scan keeps those rows whole (`DueRows`), sorted in runs in a temporary file if they outgrow the index's memory. The next attempt asks no node.
Our first version kept only their keys, and only on the heap, which left both the largest emissions and the slow lookups without an end.

**Test.** `EmissionAfterMoveTest`, and `RowsByTimeTest.rowsThatAreKeptForAnotherAttempt`. By hand, one record closed 6,000 sessions of 20 KB, on a node with 128 MiB, no disk and storage at 20 to 200 ms. That now commits at the second attempt.

**Cost.** After each open such a task holds up its thread's input, and its own punctuators, for one scan of its store, which is minutes for tens of gigabytes. Scans come a third more often.
An emission that is too large costs one transaction and one more scan, on each instance that tries it. Its rows then need room under `state.dir`, until they are emitted, and half of the index's memory. If the file cannot be written, every other attempt goes without it.
If the job's own work on what one record emits outlasts `transaction.timeout.ms`, it never commits. That is so on RocksDB too, where we ran it: Streams emits in one call.
