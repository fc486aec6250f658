# An async list's `get()` took effect after a later `clear()`

state-15 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** `get()`, `clear()` and then a loop gave none of 100 elements.

**Cause.** Flink's `get()` reads only when it is iterated.

**Fix.** It reads at the call. For an empty list it now gives null, as RocksDB does and Flink's reference says. A map's blocking `entries`, `keys` and `values` stay views that read when they are iterated, since RocksDB's are.

**Test.** `aListIsReadWhenGetIsCalled`.

**Cost.** A job that calls the blocking `get()` must check for null, or it throws. An independent tester (a model) reported that as f2-2. We checked it: `AppendingState.get` says null for an empty state, and the same job got null on RocksDB. Only ForSt, by its source, gives an empty list. It stays, as an upgrade step, since with an empty list a job that tests for null is wrong in silence.
