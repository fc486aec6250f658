# An empty async window called its function

state-4 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A trigger that purges gave 20 results in place of 10.

**Cause.** Flink's window operators skip a window only if its list is null, and ours was an empty iterator.

**Fix.** `asyncGet` gives null for the windows' own list. Other lists keep the empty iterator, as on RocksDB.

**Test.** `theOutputEqualsRocksDbsThroughRandomRestores`, whose pipeline purging had 1,342 wrong rows.

**Cost.** None.
