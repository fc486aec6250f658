# A clone of a quiet task counted input twice

**Found by** the review of c591417b, as backup-8 of c591417b.

**How it showed.** With `at_least_once`, a task had been quiet for seconds and had yet to commit. Its clone counted 301 of 201 records.

**Cause.** A store at its log's end was taken to go with the committed offsets. That holds only with transactions.

**Fix.** Each commit has its changelogs' ends. A task at rest is taken as it is only if those have not moved, or all its input is committed. See [the design](../a-cut-comes-from-the-job.md).

**Test.** `rows_that_may_be_ahead_of_their_offsets_are_not_cloned`, `withoutTransactionsOnlyRowsThatGoWithTheirOffsetsAreCloned`.

**Cost.** `snapshot create` may wait until `--timeout`, and the snapshot of a crashed task cannot be cloned. With `at_least_once` and a repartition topic, all input before that must be committed.
