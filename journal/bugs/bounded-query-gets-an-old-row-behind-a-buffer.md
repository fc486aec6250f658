# A query that named the offset of a change got the row from before it

streams-10 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A store behind `suppress()` was restarted while a change waited in the buffer. A `KeyQuery` bound to that change got the old row, where RocksDB says `NOT_UP_TO_BOUND`.

**Cause.** At a task's start each store took the committed input for its position. Input that waits in a buffer is committed, and has not reached the stores behind it.

**Fix.** A store takes that position only if nothing before it can keep a record (`RecordBuffers`). To keep each store's own position in the offsets' metadata would be exact, but grows with stores times inputs, and a clone would copy offsets of the wrong topics.

**Test.** `aStoreIsNotUpToInputThatWaitsInABufferBeforeIt`.

**Cost.** After a start, a store behind a buffer or windows, or at or behind a processor of the job's that has another store, meets no bound until its next write. RocksDB is so after a move, but not after a restart in place.
