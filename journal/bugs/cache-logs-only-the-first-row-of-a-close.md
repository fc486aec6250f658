# Of the rows that a processor wrote in `close`, only the first was logged

known-7 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A `close` wrote three rows to a store whose record cache forwards. The changelog got one with `at_least_once`, as on RocksDB.

**Cause.** The cache forwards each row as it writes it. Streams throws if that meets a processor which has closed, and the cache has by then marked all its rows clean.

**Fix.** From a task's close on, its caches forward as if all processors were open (`ClosedProcessors`). One with no `close` of its own, as most of the DSL's, takes the rows, so tables further down stay in step. To turn the forwarding off would have logged the rows and left those tables behind.

**Test.** `CachedCloseTest`, in place of a test that asserted the loss.

**Cost.** A processor whose own `close` has run cannot take a record. It misses those rows, and the log warns of that.
