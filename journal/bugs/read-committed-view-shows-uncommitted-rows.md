# `readOnly(READ_COMMITTED)` shows uncommitted rows
Bug `streams-10`. Fixed.

**How it showed.** On Kafka 4.4, a query through that view returned a write of the open transaction. The guide says that such queries are refused.

**Cause.** The stores inherited `readOnly`, which returns the store itself at any level.

**Fix.** All three kinds of store throw for `READ_COMMITTED`, in the words that the other kind of query is refused with.

**Test.** `RefusedCallsTest.aViewOfCommittedRowsIsRefusedByEveryKindOfStore`.

**Cost.** None. Streams' own adapter around a plain supplier in the DSL does not pass `readOnly` on to any store, so there the view shows the open transaction, on RocksDB too.
