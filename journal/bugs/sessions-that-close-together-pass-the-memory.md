# The keys of sessions that close together take any amount of memory

Found by a developer while trying to break `javastore-2`. Fixed.

**How it showed.** With 2,000 sessions that ended within 300 ms, the index took five times `tidemark.memory.bytes`. Sliding windows have the same index.

**Cause.** A full index drops the keys of its later buckets, each 1/1024 of the retention. It never dropped the first, which it needs to sort.

**Fix.** If that bucket alone does not fit, a second scan sorts its rows in a temporary file, as for [an emission's second attempt](emit-on-close-never-commits-after-a-move.md). Such rows now count within the index's quarter of the memory.

**Test.** `RowsByTimeTest.sessionsThatCloseTogetherKeepToTheMemory`.

**Cost.** One more scan for each such bucket, and room for its rows under `state.dir`. If the file cannot be written, the next attempt keeps the keys on the heap, as before.
