# An async job ran out of heap after a restore

state-14 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** 3,000 reads of 200 kB, in 512 MiB of heap.

**Cause.** Any number of rounds were under way, and each kept all its answers until the last had come.

**Fix.** A batch stops at its `HeapAllowance`, and what it leaves out is asked again, oldest first. `ReadWindow` sizes rounds by recent answers, within an eighth of the heap for the process. Answers to prefetches are dropped while the cache is 16 MiB over its budget.

**Test.** `readsInFlightStopWhileNoCallbackTakesTheirAnswers`, `aBatchWithATargetAnswersItsFirstReadAndWhatElseFits`.

**Cost.** At most 16 rounds of a subtask are under way. Rows that are much larger than the last may be fetched twice.
