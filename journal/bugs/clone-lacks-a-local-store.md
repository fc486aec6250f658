# A clone silently lacked a local store's rows

**Found by** the review of c591417b, as backup-3 and backup-16 of c591417b.

**How it showed.** A consumer group `fraud-alerts` hid the local store `alerts-sent`. A table whose changelog is its source was never seen. An independent tester (a model) added t3-7: a local store that an import had filled counted as moved.

**Cause.** Local stores were guessed from topics' names.

**Fix.** The job declares its changelogs, and each must have a store that the job has opened. See [the design](../a-cut-comes-from-the-job.md).

**Test.** `aLocalStoreIsAnObstacleWhateverElseHasItsNameOrItsRows`, `soIsATableWhoseChangelogIsItsSource`.

**Cost.** Until a job has declared, a compacted input or another job's topic `JOB-*-changelog` is an obstacle.
