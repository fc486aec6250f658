# A task with stores that have logging off waited for another subtopology's changelog

f17-2 and f17-3, from [the fix of t12-3](rolled-back-store-is-stale-after-a-punctuator-elsewhere.md), and never released. Found by an independent tester (a model). Fixed.

**How it showed.** A healthy job never started if another subtopology or a global table had fewer partitions. And an abort erased those stores whenever another subtopology was busy.

**Cause.** A task's topology names the changelogs of the whole job, and the task took all for its own.

**Fix.** It takes those of its own stores.

**Test.** `soItDoesBesideASubtopologyWithFewerTasks`.

**Cost.** None.
