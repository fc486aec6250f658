# A second Flink job takes the name of one that has no TaskManager

known-46 of c591417b. Found by the review of c591417b. Fixed in part.

**How it showed.** The first job then keeps restarting, with its checkpoints, until the second is stopped.

**Cause.** Only TaskManagers renewed the lock.

**Fix.** A subtask that has taken the lock tells its JobManager, which renews it until Flink closes the job's `CheckpointsCleaner`.
We first began at a checkpoint and stopped when the job's class loader closed, which left out jobs without a checkpoint or a jar. Then the JobManager polled for the holder, and missed a TaskManager that left within the first second.
Also, a job without state of its own that was refused does not take over, as long as its JobManager lives.

**Test.** `aJobWithoutTaskManagersKeepsItsNameUntilItEnds`, under both schedulers.

**Cost.** A thread and two requests a second for each job, and a call to the JobManager at each subtask's start. A job that waits for TaskManagers must be cancelled before another can have its name.

**Left open.** `aJobWhoseNameWasTakenWhileItWasDownKeepsItsCheckpointAndTriesAgain` shows these.

- A job that has lost its JobManager too looks like one that has ended, until its tasks start again: no process of it may be left to tell them apart. To refuse a job without state while the name has snapshots would also refuse a new start beside retained checkpoints, which the manual allows.
- A TaskManager that leaves in good order unlocks the name until the next renewal, for up to a second.
