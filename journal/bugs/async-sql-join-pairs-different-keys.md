# An async SQL join paired rows of different keys

state-12 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** With cache misses, 12,000 of 90,000 payments were joined with another card's row. ForSt does so too.

**Cause.** Flink's state views for a side with a unique key share one list among all records in flight. After a miss, another record refilled it before the join read it.

**Fix.** The operator waits in each call, with a prefetch: see [the decision](../flink-overlap.md).

**Test.** `theOutputEqualsRocksDbsThroughRandomRestores`, whose pipeline sql-join had 1,124 wrong rows.

**Cost.** Reads that the prefetch does not foresee take a round trip each.
