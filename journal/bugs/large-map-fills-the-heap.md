# Clearing or iterating a map ran out of heap

state-10 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** 4,000 entries of 200 kB, in 512 MiB of heap.

**Cause.** Pages were bounded only in rows: the backend's, the cache's and the overlay's. On async state, Flink's blocking iterators copied the whole map.

**Fix.** Each page also ends at a few megabytes, and those iterators page.

**Test.** `aSyncMapIsReadAFewMegabytesAtATime`, `soIsAnAsyncMap`.

**Cost.** Large rows take more round trips. A list is still read whole, as on RocksDB.
