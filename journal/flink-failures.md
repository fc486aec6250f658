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

## When the restarts run out

A job with a limited restart strategy still fails. We first thought that a backend could do nothing about that, and told users to retain checkpoints.

| option | against it |
| --- | --- |
| Refuse a limit without retention | Jobs that run today would not start. |
| Wait for ever in each read and open | Checkpoints then expire, which uses up restarts too. |
| Veto the discard of `_metadata` | Flink deletes the operator state's files all the same, and does not say whether the job has failed or was cancelled. |
| Set the retention in the job's settings | Flink has read it when the graph was built, before any code of ours runs. |
| Change Flink's one object for "never retained", so that it keeps on failure | We built this first. It holds for the whole JobManager, so other backends' jobs kept their checkpoints too, and a job without a folder [its snapshots](bugs/failed-job-without-a-folder-leaves-snapshots.md). |
| **Give the job's own coordinator a changed copy of that object** | More reflection. No call gives a backend the coordinator. But its constructor makes the checkpoint storage, so the JDK's `LiveStackFrame` finds it on the stack. |

A claimed savepoint gets the same object, and high availability stores it with each checkpoint, so both are covered.

`LiveStackFrame` needs `java.lang` to be open, as Flink's default options make it. A JobManager without that warns and falls back on the shared object, since a leak is better than a loss.
`aFailedJobKeepsItsCheckpointThoughJavaLangIsNotOpen` runs that in a process of its own.

## Before the backend is loaded

High availability stores each checkpoint with its retention, and c591417b's say to discard on failure. The adaptive scheduler can fail a recovered job before it loads the backend.
Until then only one call reaches our jar: Flink configures the file system `tidemark` when the process starts.

| option | against it |
| --- | --- |
| Keep the snapshots when Flink deletes their paths | Flink deletes `_metadata` and the operators' files at the same time, on other threads, so nothing could be restored. A cancel looks the same, and would leak. |
| Make the scheduler wait for ever | It changes other backends' jobs, or overrides a user's setting. |
| Rewrite the stored checkpoints at the start | It races with the recovery and with other JobManagers, and a torn write would lose the job. |
| Name a wrapper of ours as the type of high availability | Flink's other parts look at that setting too. |
| The process's deserialization filter | There is only one. A user's own would shut ours out, or fail if it is set later. |
| **The JDK's factory of such filters** | More reflection. It sees each stream, and leaves the process's filter in force. It can be set only before anything is deserialized, which in a JobManager is usually before a job's code runs. We first set it [in clients too](bugs/filter-factory-stops-flink-run.md). |

Only the last was built; the others were ruled out by reading Flink. For a stream of high availability, the factory adds a callback that runs once the checkpoint is read, and finds it on the stack.
It changes the retention if the job names our backend or the checkpoint has a snapshot. No error in it fails a recovery.
