# A join took a row of a `close` through a transformer that had closed

f6-3, from the fix of f3-6. Found by an independent tester (a model). Fixed.

**How it showed.** The wrong result was committed.

**Cause.** A join reads a table through copies of the job's `transformValues`, and closes them.

**Fix.** In a task that has such a transformer, the DSL's operators with a `close` count as the job's own.

**Test.** `norDoesAJoinThatHasClosedATransformerOfTheJobs`.

**Cost.** With `exactly_once_v2` nothing of that close commits, as on c591417b.

**Later.** The writer now [closes first](cache-logs-only-the-first-row-of-a-close.md), so its rows commit. The test is `soTheyAreThroughCodeOfTheJobsThatHasACloseOfItsOwn`.
