# A move from RocksDB stopped if two changelogs' ids began alike

f17-1, the rest of t12-1. Found by an independent tester (a model). Fixed.

**How it showed.** A task with a trimmed window changelog stopped with "this cluster never had the store". Another subtopology's changelog had an id that agreed with its own in 14 bits, as one pair in 16,384 does.

**Cause.** An offset's entry has the changelog's id mixed with the store's incarnation. The check for a lost store knows no incarnation, and allowed 48 bits for it.

**Fix.** An offset of another task's input must agree in 30 bits. At first all had to, which was [a loss](restored-store-is-not-missed-on-an-empty-cluster.md).

**Test.** `norDoThoseOfAChangelogWhoseIdBeginsAlike`.

**Cost.** None. One pair in a billion is still mistaken, or one in 16,384 of a task that moves store by store. The job then needs the `import` that the error names.
