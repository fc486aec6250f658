# One record's writes passed `tidemark.memory.bytes`, or stopped the job

known-49 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** With `exactly_once_v2`, a record or a punctuation that wrote three times the memory took twice that much. Beyond a third of the heap the job stopped, at each attempt.

**Cause.** A transaction cannot end within one, and a node may get only what is committed. So its writes stayed in memory twice: as the task had put them, and as Streams had logged them.

**Fix.** Once a thread has written a quarter more than its share, or the memory is exhausted, each store's further pages are mapped from an unlinked file in its task's folder (`SpillFile`).
That takes both copies, their index, and the segment that the commit makes of them. The file goes when the floor has passed that segment, or when the store closes. The cache evicts meanwhile, as it did not before.
Mapped pages need no second read path. The file is filled with zeros first, so that a full disk fails a call and not a store to memory. The writes then stay on the heap, with the former limit.

**Test.** `soTheyDoIfOneRecordWritesMoreThanTheMemory`, which was an expected failure, and `aTransactionThatCannotBeSplitGoesToAFileUntilItIsDurable`.

**Cost.** Disk for three times those writes, in steps of 16 MiB for each store. The kernel counts their cached pages as the process's, but can drop them.
A range across such writes still sorts them on the heap, at 24 bytes each, and stops the job at the former limit.
