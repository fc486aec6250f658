# What proves that a Flink checkpoint is gone?

**The problem.** A JobManager that crashes leaves the snapshots of pending and half-discarded checkpoints. [The sweep](flink-checkpoints.md) found them by their missing `_metadata`, and so destroyed a checkpoint that a user had moved.

| option | against it |
| --- | --- |
| Let swept snapshots expire after some days. | The same loss, later. |
| Sweep only within one submission, by epochs in the handle. | It still takes an older retained checkpoint that is moved while the job runs. |
| Spare snapshots that are marked complete. | That mark comes up to a minute late, or never. And every crash in a discard would leak. |
| Take an empty `chk-N` folder as proof. | S3 has no empty folders. |
| A file inside `chk-N`, which moves with it | `flink savepoint --dispose` could no longer delete the folder. |
| **A file beside the checkpoints, while one is pending or being discarded** | Two PUTs and two DELETEs for each checkpoint, against three PUTs for each shard. |

The JobManager writes `tidemark-release-ID` when a checkpoint begins. It deletes that after `_metadata` is written, and before Flink counts the checkpoint as complete. It writes it again before it deletes `_metadata`,
and deletes it once the releases are durable. So a retained checkpoint never has a mark, wherever it is.

A new JobManager lists the marks of its job at its first checkpoint, and releases their snapshots in all partitions once one has completed. That also reaches partitions whose subtask has finished, which the subtasks' sweep passed over.
Subtasks now sweep only temporary snapshots.

The price beside the requests: with high availability, Flink stores two of our classes with each completed checkpoint. So a running job's JobManager cannot go back to the released jar.

## A sweep without a later checkpoint

The old JobManager may only be paused, so a sweep must stop it from completing what it releases. The sweep writes `tidemark-release-ID-vetoed`, and then looks for `_metadata` and the mark.
The JobManager writes `_metadata`, and then fails the checkpoint unless it finds no veto and its mark. So no checkpoint that Flink counts as complete is released, and the veto can go after the mark.
The checkpoint that a job was started from is never swept, even if it has a mark and was moved.

We had rejected this, since a second submission with a running job's id and folder would veto that one's checkpoints. To take only marks that outlast a minute was [not enough](bugs/refused-submission-fails-a-running-jobs-checkpoint.md).
So the sweep also waits until its own job has the name, or nobody has.

## Savepoints

A later checkpoint proves nothing of a savepoint, since a deposed JobManager can still complete one and report it. So the two exclude each other as in Dekker's algorithm.
The JobManager deletes `tidemark-savepoint-TAG-ID`, looks for a veto, and only then writes `_metadata`. A sweep writes the veto, and then looks for the mark.
The veto must stay: S3 does not tell whether a delete found its object, so a JobManager that wakes much later has no other way to know.
The mark also has the savepoint's path, in case a copy of the folder brings it back.
