# A deposed leader let a task read old rows of a store that it does not write

known-11 of c591417b. Found by the review of c591417b. Fixed after an owner on Tidemark that has had input.

**How it showed.** With admin clients that get an old end, a join committed "absent" for a row that the last owner had committed and not yet sent. So it did with either guarantee.

**Cause.** The open believed the leader. [The first fix](deposed-leader-starts-a-task-early.md) needs a write, and a transaction to take the output back.

**Fix.** Each commit of input offsets has the ends of the task's changelogs in their metadata (`CommittedEnds`). A store that ends before that fails before its task's first read, the thread gives its tasks up, and the instance makes new Kafka clients. A drop changes the entry's key, so a real loss of records keeps its documented repair.

**Test.** `aTaskThatOnlyReadsWaitsForTheRowsThatItsLastOwnerHasCommitted`. It fakes the old answers. No real leader was cut off.

**Cost.** About 21 bytes for each store in each committed input offset.

**Left open.** RocksDB and earlier releases commit no ends, nor does a task that has only punctuated since its start. Ends beyond 2,048 bytes of metadata, about 90 stores in one task, are left out. `onBothEnginesATaskReadsOldRows` shows the first.
