# Writes after an unfinished async iterator filled the heap

f2-3, from the fix of [state-3](async-map-iterator-shows-later-writes.md), and never released. Found by an independent tester (a model). Fixed.

**How it showed.** A look at a map's keys and then a clear of 300 MB ran out of heap. A loop that removed the first key of a new iterator stalled.

**Cause.** Each iterator kept the old rows of all later writes until its record ended, though the job had dropped it.

**Fix.** A record's cursors keep at most an eighth of the heap. Beyond that the largest is closed, and throws if it is read after all. Weak references would not do, since Flink's future holds the iterator.

**Test.** `iteratorsThatAreNotReadKeepOnlySoManyOverwrittenRows`.

**Cost.** A job that overwrites that much ahead of an iterator, and then reads on, fails with an error that says what to do.
