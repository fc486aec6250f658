# Async SQL top-1 gave two first rows for one key

t2-3 of c591417b. Found by an independent tester (a model), and by reading Flink's operators. Fixed.

**How it showed.** With a small `table.exec.rank.topn-cache-size`, 500,000 keys had 508,132 rows.

**Cause.** The function has a write-back cache. The write of an evicted row queued behind the key's next record, which found the row in neither place.

**Fix.** The operator waits in each call, with a prefetch: see [the decision](../flink-overlap.md).

**Test.** `theOutputEqualsRocksDbsThroughRandomRestores`, whose pipeline sql-top-1 had 748 wrong rows.

**Cost.** Reads that the prefetch does not foresee take a round trip each.
