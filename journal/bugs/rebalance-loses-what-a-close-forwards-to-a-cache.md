# At a rebalance, what a `close` forwarded to a cached store was lost

f6-4. Found by an independent tester (a model). Fixed.

**How it showed.** With `exactly_once_v2`, and a later processor with any `close`, neither output nor changelog had the rows.

**Cause.** Caches were flushed after each `close` only at a stop. At a revocation that came when all processors had closed.

**Fix.** They are flushed after each there too.

**Test.** `atARebalanceTooACacheForwardsBeforeTheNextProcessorCloses`.

**Cost.** A flush for each processor of a revoked task.

**Later.** `at_least_once` flushes after each too, and the test runs with both.
