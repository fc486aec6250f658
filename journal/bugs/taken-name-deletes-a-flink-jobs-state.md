# A Flink job whose name was taken lost its checkpoints

flink-3 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** The job had a keyed operator without state. A second job took its name during a pause.

**Cause.** Each subtask judged by its own handles whether the job owned state, and ended the job if not.

**Fix.** [No error ends a job](../flink-failures.md). A second job without state of its own keeps restarting, but does not take the name once it was refused.

**Test.** `aJobWhoseNameWasTakenWhileItWasDownKeepsItsCheckpointAndTriesAgain`, `aRefusedJobTakesOverLaterOnlyIfItHasState`.

**Cost.** A second job holds its slots until it is cancelled.
