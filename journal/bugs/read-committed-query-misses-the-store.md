# Two kinds of query at `READ_COMMITTED` showed uncommitted rows

Found by a developer while trying to break `streams-10`. Fixed. The second is known-17 of c591417b.

**How it showed.** On Kafka 4.4, each returned a count of the open transaction, and was not refused:

- a `KeyQuery` for a key that the record cache has;
- `readOnly(READ_COMMITTED)` on a `keyValueStore()` or `windowStore()` view of a store with timestamps, as the DSL's are.

**Cause.** Neither reaches our store. The record cache answers the first by itself. For the second, Streams puts a facade around the whole store, which ignores the level. RocksDB's stores are behind the same two.

**Fix.** A layer of ours above the record cache refuses the first. For the second we first saw no fix: the facade is made for each query, and calls the store just as for `READ_UNCOMMITTED`.
But what makes the facades can be wrapped. `QueryViews` does that while the instance's first thread is made, and passes the level on. Kafka's later code does so itself, and is left alone.

**Test.** `RefusedCallsTest.aQueryOfACommittedRowIsRefusedThoughTheRecordCacheHasItsKey` and `soIsAViewWithoutTimestampsOfAStoreThatHasThem`.

**Cost.** On 4.4, one more layer around a cached key-value store, and a proxy for each task in a query through such a view.
