# A scan within an emission's second attempt loses the rest of its windows

Found by a developer while trying to break `javastore-2`. Fixed.

**How it showed.** After a failed transaction, an emission read its kept rows. Another scan of the same store by time, as a processor behind the aggregation may make, ended it early and without an error: 1 of 1,000 windows came out.

**Cause.** The second scan replaces the store's index, which freed the kept rows while the first iterator still read them.

**Fix.** They are freed when the last iterator of their index is closed.

**Test.** `RowsByTimeTest.aScanWithinTheSecondAttemptTakesNoRowFromIt`.

**Cost.** An iterator that is never closed keeps their file until it is garbage collected.
