# On async state, a blocking `put(key, null)` stored nothing

t2-6 of c591417b. Found by an independent tester (a model). Fixed.

**How it showed.** A `MapState<Long, Void>` that served as a set stayed empty. `iterator().remove()` threw. Both work on RocksDB.

**Cause.** Every null was a delete, which Flink's reference says only of `asyncPut`. Flink's blocking iterator is a copy.

**Fix.** `put`, `putAll` and `setValue` store null, and iterators write through.

**Test.** `aBlockingPutStoresNullAndAnAsyncOneRemoves`, `aBlockingIteratorWritesThrough`.

**Cost.** A job that removed entries with the blocking `put` must call `remove`.
