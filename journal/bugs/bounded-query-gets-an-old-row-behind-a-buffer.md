# A query that named the offset of a change got the row from before it

streams-10 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A store behind `suppress()` was restarted while a change waited in the buffer. A `KeyQuery` bound to that change got the old row, where RocksDB says `NOT_UP_TO_BOUND`.

**Cause.** At a task's start each store took the committed input for its position. Input that waits in a buffer is committed, and has not reached the stores behind it.

**Fix.** A store takes that position only if nothing before it can keep a record (`RecordBuffers`). Any other [commits its own](restart-empties-a-stores-position.md).

**Test.** `aStoreIsNotUpToInputThatWaitsInABufferBeforeIt`.

**Cost.** After a move from RocksDB or an earlier release, or a reset of offsets, such a store meets no bound until its next write.
