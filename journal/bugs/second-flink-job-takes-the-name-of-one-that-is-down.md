# A second Flink job takes the name of one that has no TaskManager

known-46 of c591417b. Found by the review of c591417b. Open.

**How it showed.** The first job then keeps restarting, with its checkpoints, until the second is stopped.

**Cause.** Only TaskManagers renew the lock.

**What was weighed.** The JobManager could renew it, but Flink tells a backend there nothing of a job's end, so the name would never be free again. To refuse a job without state while the name has snapshots would also refuse a new start beside retained checkpoints, which the manual allows. What is built: a job without state of its own that was refused does not take over, as long as its JobManager lives.

**Test.** `aJobWhoseNameWasTakenWhileItWasDownKeepsItsCheckpointAndTriesAgain` shows it.
