# Async `HOP` and `CUMULATE` lost windows

state-13 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** With cache misses, a query gave 127,600 of 134,044 rows.

**Cause.** Flink registers the next window's timer in a read's callback. After a miss, that ran once the watermark's loop over the timers had ended.

**Fix.** The operator waits in each call, with a prefetch: see [the decision](../flink-overlap.md).

**Test.** `theOutputEqualsRocksDbsThroughRandomRestores`, whose pipelines sql-hop and sql-cumulate had 1,091 and 1,390 wrong rows.

**Cost.** The operator buffers records and reads their state later, which the prefetch does not foresee. Those misses take a round trip each.
