# The check of where a store's rows are refused sound jobs, and let an unsound one start

f3-3, f3-4 and f3-5, from the fix of known-9. Found by an independent tester (a model). Fixed.

**How it showed.** A job that gained a `toTable()` was refused, and so was one that may not describe the changelog of a store with logging off. A table in Tidemark could be optimized, and so lose the rows that its topic no longer has.

**Cause.** `StoreMoves` took every new table behind a source for one that had been optimized, asked for a right that the job needs not have, and left source tables out.

**Fix.** A source with other processors is a stream. A refused look at an unused changelog means none. An optimized table is checked as a store with logging off is.

**Test.** `aJobMayGainATableOfAStreamThatItAlreadyReads`, `aStoreWithLoggingOffNeedsNoRightToAChangelog`, `soDoesToOptimizeATableThatIsInTidemark`.

**Cost.** To optimize a table that is in Tidemark, an operator must first drop its store.
