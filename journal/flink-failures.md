# Which errors may end a Flink job?

**The problem.** Flink discards the checkpoints of a job that fails for good, and a savepoint that it claims. The backend ended a job for whatever no restart seemed to mend.
The review of c591417b showed six ordinary events that deleted all state that way. Our wrong guess was that `INVALID` means a mistake at the start: a host name, a token and the parallelism all change under a running job.

| option | against it |
| --- | --- |
| End the job only if the subtask has no checkpoint of its own. The name's lock did that. | An operator without state has none, though its job has. |
| The same, by Flink's id of the restored checkpoint | Flink gives that only to tasks that have state. |
| Never throw, and retry inside the open. | The cause would be only in a TaskManager's log. |
| **Every error fails only its task.** | A mistake shows as endless restarts. |

Reading Flink showed a second way to the same loss. If the backend's constructor throws on the JobManager, the job has failed, and the adaptive scheduler calls it at each restart.
So it throws only where no checkpoint can exist: without high availability, and for settings that this process has not accepted before. Otherwise the tasks throw.

An error must not be swallowed either, or a checkpoint of half-changed state replaces the last good one. A failed migration or read therefore fails the task through Flink, and is kept for all later calls.

**What is left.** A job with a limited restart strategy still fails once its attempts are used up, on any backend. A backend cannot veto the discard, since Flink deletes its own files too. The manual says to retain checkpoints then.
