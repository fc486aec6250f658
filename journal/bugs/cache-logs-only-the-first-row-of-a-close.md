# Of the rows that a processor wrote in `close`, only the first was logged

known-7 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A `close` wrote three rows to a store whose record cache forwards. The changelog got one with `at_least_once`, as on RocksDB.

**Cause.** The cache forwards each row as it writes it. Streams throws if that meets a processor which has closed, and the cache has by then marked all its rows clean.

**Fix.** From a task's close on, its caches forward as if all processors were open (`ClosedProcessors`). Each of the DSL's, and any with no `close` of its own, takes the rows, so tables further down stay in step. To turn the forwarding off would have logged the rows and left those tables behind.

**Test.** `CachedCloseTest`, in place of a test that asserted the loss.

**Cost.** A processor of the job's whose own `close` has run cannot take a record. With `at_least_once` it misses those rows. With `exactly_once_v2` [nothing of that close commits](close-commits-a-row-without-its-join.md), as before. The log warns of both.
