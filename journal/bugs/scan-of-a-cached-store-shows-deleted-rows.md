# A scan of a cached store showed deleted rows

t4-3. Found by an independent tester (a model). Fixed.

**How it showed.** `reverseRange` gave a row that the task had deleted, as on RocksDB.

**Cause.** Streams merges its record cache with the store, and passes a delete before the store's scan has come to that key.

**Fix.** A layer above each cache takes the deletes out of both sides of the merge (`CachedDeletes`). To flush the cache first would forward its rows, which a query's thread must not do.

**Test.** `CachedDeletesTest`, for all three kinds of store and both directions.

**Cost.** One more layer around cached stores, and a reflective call for each cached row of a scan.
