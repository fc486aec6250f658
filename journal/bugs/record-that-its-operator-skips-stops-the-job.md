# A record with no key that was ahead of the clock stopped the job

t8-3, from [the refusal of such records](record-minutes-ahead-closes-current-windows.md). Found by an independent tester (a model). Fixed.

**How it showed.** A windowed count stopped at a record with a null key that was ten minutes ahead. On RocksDB the operator skips it.

**Cause.** Every record's time was checked, though the operator takes no notice of that one's.

**Fix.** `WindowEnds.ignores` follows the operators: aggregations skip a null key, and sliding windows and inner joins a null value too. A left or outer join moves its stream time even then, so it still refuses.

**Test.** `itIsRefusedOnlyIfItWouldCloseACurrentWindow`.

**Cost.** None.
