# What is a Flink checkpoint, and who deletes it?

**The problem.** A Flink job has no changelog that could be the write-ahead log. It may restore any retained checkpoint, at any parallelism. And only its JobManager
knows when a checkpoint is no longer needed, which it says by deleting files.

## A checkpoint is a snapshot of fixed shards

| option | against it |
| --- | --- |
| A log, with only completed checkpoints sent | Any retained checkpoint can be restored, so it needs snapshots all the same. Tails grow while checkpoints fail, and a full tail blocks the barrier that would free it. |
| A partition for each subtask, split and joined | Shared files, clipped runs, and a cold start at each rescale. |
| **Fixed ranges of key groups, without a log** | More PUTs: see [flink-speed](flink-speed.md). |

Flink's metadata holds only its own kinds of handle, so each snapshot poses as a file of the scheme `tidemark`, whose delete is a release.

An idle shard shares a snapshot with later checkpoints, but only its *latest*, and only once that is confirmed. "The last confirmed one" is not enough: a later
full checkpoint may have completed without a notice, and Flink has then released the earlier. Nothing is shared across a restore.

## Snapshots that Flink never deletes

A lost SST of RocksDB wastes its own size. A lost snapshot ends up holding a whole copy of its shard. The first design released only when Flink said so, and let
each release ride on the next flush, to be confirmed a minute later. The first audit, of 11 faults, had exact counts and left 16 ids in the bucket. All were of
completed checkpoints: a node had died with their releases, and the JobManager within the minute after.

| how one is lost | what is done |
| --- | --- |
| A node and then the JobManager die within a minute. | Each release is made durable at once. That is a third PUT for each written shard and checkpoint. |
| A TaskManager dies between its snapshot and its report. | The next attempt releases those between the restored checkpoint and its own first. |
| The JobManager dies between dropping a checkpoint and its releases. | The next attempt releases all from before its first, once Flink has released that one's. |
| A checkpoint is cancelled. | Its task releases them once they are durable, or now and a minute later if it cannot know. |
| The job never recovers, or a folder is deleted by hand. | Nothing. The guide says so. |

A sweep must recognize those snapshots, so an id holds a tag of Flink's job id and checkpoint folder, and the checkpoint's number. What was rejected:

- **Sweeping at the restore.** A zombie that opens late would take its successor's pending checkpoint for abandoned, and that loses data. So a sweep waits for a completed checkpoint of its own.
- **Counting to `num-retained`.** A TaskManager's setting may differ from the JobManager's. The sweep watches one of its own snapshots go instead.
- **Ids computed from the number alone,** which need no listing. Numbers repeat after a restore by hand, and a late release would hit the new snapshot.

A checkpoint that was restored without a claim is never swept, nor any before it. One that is claimed by hand under the same job id and folder takes its older
siblings with it, as it would take their shared files on RocksDB.

## The way back for async operators

Flink throws if an async operator is asked for a canonical savepoint. The plan was an offline export, which would need the job's classes and run on one machine.
But Flink takes any handle as a *native* savepoint, and RocksDB restores by the handle's type. So one setting makes native savepoints canonical, in five lines.

## Not built

Two running jobs with one name fence each other for ever. Their answers stay right. To refuse the second, the nodes would have to know the owner's job id.
