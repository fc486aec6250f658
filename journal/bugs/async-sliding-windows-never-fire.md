# Some async sliding windows never fired

state-8 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** With a reduce and cache misses, 165,000 of 171,914 windows fired.

**Cause.** `AsyncWindowOperator` has one variable for all of a record's windows. After a miss, the callback registered the last window's timers in place of its own.

**Fix.** The operator waits in each call, with a prefetch: see [the decision](../flink-overlap.md).

**Test.** `theOutputEqualsRocksDbsThroughRandomRestores`, whose pipeline sliding had 229 wrong rows.

**Cost.** As on sync state, a sliding window's records get no prefetch.
