# A row that `close` wrote was committed without the join of its table

f3-6, from the fix of known-7. Found by an independent tester (a model). Fixed.

**How it showed.** With `exactly_once_v2` a table had the row, and its join kept the old one for good.

**Cause.** Each processor that declares a `close` was passed over, and the DSL's joins declare one.

**Fix.** The DSL's operators take the rows. If a processor of the job's cannot, the transaction does not commit.

**Test.** `CachedCloseTest`, whose job now has a join.

**Cost.** None beside c591417b.
