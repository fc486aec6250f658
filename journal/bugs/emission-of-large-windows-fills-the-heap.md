# An emission on close filled the heap

streams-7 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** 1,200 windows of 400 kB closed together, in 256 MiB of heap.

**Cause.** `MultiGet` read over a thousand keys ahead, and guessed their size from prefetches that had seen none of them.

**Fix.** Each lookup stops at 1 MiB, keeps at most 2, and goes on once its rows are taken. The guesses are gone.

**Test.** `aLookupOfManyLargeRowsReadsOnlyAFewAhead`.

**Cost.** Rows above 4 kB are read about a megabyte for each round trip.
