# A second Flink job takes the name of one that has no TaskManager

known-46 of c591417b. Found by the review of c591417b. Fixed in part.

**How it showed.** The first job then keeps restarting, with its checkpoints, until the second is stopped.

**Cause.** Only TaskManagers renewed the lock.

**Fix.** From its first checkpoint on, the JobManager renews a lock that its tasks have. We had thought that it could not tell when to stop. But Flink closes a job's class loader at its end.
Also, a job without state of its own that was refused does not take over, as long as its JobManager lives.

**Test.** `aJobWithoutTaskManagersKeepsItsNameUntilItEnds`.

**Cost.** A thread and two requests a second for each job. A job that waits for TaskManagers must be cancelled before another can have its name.

**Left open.** `aJobWhoseNameWasTakenWhileItWasDownKeepsItsCheckpointAndTriesAgain` shows these.

- A job without a jar has no class loader of its own, and with `classloader.check-leaked-classloader: false` a closed one looks open. Neither gets renewals.
- A job that has lost its JobManager too looks like one that has ended. To refuse a job without state while the name has snapshots would also refuse a new start beside retained checkpoints, which the manual allows.
- A TaskManager that leaves in good order unlocks the name until the next renewal, for up to a second.
