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

## Why the audit needed five checkpoints between faults

The second sweep waits until Flink has discarded a checkpoint of the new attempt. A job that stopped with a savepoint before then left the lost snapshots behind,
and its successor, with another job id, could not recognize them. Now the subtasks sweep when they are told that the stop's savepoint is complete, and the job ends only after that.
That releases older retained checkpoints moments before Flink would. If the stop still fails, the job has the savepoint and its latest checkpoint, but not those.

The first version of this left the restored checkpoint to Flink, and the audit failed with all of that checkpoint's snapshots left. We had taken lost releases for a race of milliseconds. They are the rule:
**after a JobManager's failover, Flink treats the checkpoints that it recovers as unclaimed, and never deletes their shared state.**

| also considered | against it |
| --- | --- |
| The savepoint names what is lost, and the successor sweeps. | A canonical savepoint has no room for that, and there may be no successor. |
| A snapshot is lost if its checkpoint's folder is gone. | A crash leaves the folder too, and users move folders. |
| Private state in place of shared state, for shards that were written. | Idle shards would still need the sweep. |

Snapshots still stay if a job is cancelled within a few checkpoints of a crash, is stopped before the first after a JobManager's failover, or crashes while a native savepoint is taken or disposed.
In those cases nothing shows that a user does not want them.

## Two jobs with one name

They fenced each other for ever. Now each subtask takes a lock on the name before it opens anything, and each operator's first subtask renews it every second.

| option | against it |
| --- | --- |
| Each partition refuses another job id while its owner writes. | An idle job has no protection, and two jobs that start together each win some partitions, and both fail. |
| A lock in the bucket | A PUT for each renewal, and one more on each restore's path. |
| **A lock in the memory of one task's primary and standby** | Losing both nodes frees it for a second. That costs a restart, and never data: epochs still fence. |

A job that is down holds no lock, so the refused job may be the older one. Flink discards the checkpoints of a job that fails for good. So only a job that owns nothing yet
is stopped, and any other keeps restarting, without touching a partition.

## Zones

Flink gives a subtask a range of key groups, whose primaries are in all zones, so subtasks cannot follow their primaries as Kafka Streams' tasks do. A TaskManager prefers a standby of its own zone instead.
By arithmetic, that keeps all reads local with two zones, and two thirds with three, against one third. A test shows the first. What it costs the nodes' caches, which then both hold a task's hot rows, is not measured.
