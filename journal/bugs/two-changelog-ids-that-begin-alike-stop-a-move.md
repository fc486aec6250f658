# A move from RocksDB stopped if two changelogs' ids began alike

f17-1, the rest of t12-1. Found by an independent tester (a model). Fixed.

**How it showed.** A task with a trimmed window changelog stopped with "this cluster never had the store". Another subtopology's changelog had an id that agreed with its own in 14 bits, as one pair in 16,384 does.

**Cause.** An offset's entry has the changelog's id mixed with the store's incarnation. The check for a lost store knows no incarnation, and allowed 48 bits for it.

**Fix.** An incarnation is at most the number of a partition's opens, so 32 bits are plenty. That leaves 30 to compare.

**Test.** `norDoThoseOfAChangelogWhoseIdBeginsAlike`.

**Cost.** None. One pair in a billion is still mistaken, and then needs the `import` that the error names.
