# The upgrade stopped a job that had optimized a table on c591417b

f6-2, from the fix of f3-5. Found by an independent tester (a model). Fixed.

**How it showed.** The job ran rightly, and was refused once only its jar had changed.

**Cause.** The table's stale store was still in Tidemark.

**Fix.** An optimized table is refused only if the job's committed offsets name that store. c591417b's name none.

**Test.** `aTableThatWasOptimizedOnAnEarlierReleaseStillStarts`.

**Cost.** A job that is upgraded and optimized in one step is not stopped.
