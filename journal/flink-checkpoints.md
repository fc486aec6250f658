# What is a Flink checkpoint, and who deletes it?

**The problem.** A Flink job has no changelog that could be the write-ahead log. It may restore any retained checkpoint, at any parallelism. And only its JobManager
knows when a checkpoint is no longer needed, which it says by deleting files.

**Later.** [Marks](flink-release-marks.md) have replaced the sweep of checkpoints, [no error ends a job](flink-failures.md), and Flink's delete [never releases a savepoint](bugs/one-copy-of-a-savepoint-ends-all.md).

## A checkpoint is a snapshot of fixed shards

| option | against it |
| --- | --- |
| A log, with only completed checkpoints sent | Any retained checkpoint can be restored, so it needs snapshots all the same. Tails grow while checkpoints fail, and a full tail blocks the barrier that would free it. |
| A partition for each subtask, split and joined | Shared files, clipped runs, and a cold start at each rescale. |
| **Fixed ranges of key groups, without a log** | More PUTs: see [flink-speed](flink-speed.md). |

Flink's metadata holds only its own kinds of handle, so each snapshot poses as a file of the scheme `tidemark`, whose delete is a release.

## Snapshots that Flink never deletes: the first design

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

## The second design: a sweep at the stop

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

## The third design: a snapshot lives as long as its checkpoint's metadata

The sweep at the stop guessed that Flink was about to discard everything. If the stop then failed, Flink still retained checkpoints whose snapshots were gone. That was a loss.
All three sweeps inferred from numbers what Flink had done. They are replaced by two things.

**Each checkpoint has its own snapshots, as private state.** Flink deletes that even after a JobManager's failover, so lost releases are rare again.
Idle shards used to share a snapshot behind a placeholder. Now an idle shard costs a checkpoint two PUTs, where it cost none, and a written one still three. Keys are hashed, so a shard is idle only if its whole store nearly is.

**A sweep asks Flink's own record.** It releases a snapshot if its checkpoint can no longer complete, and `chk-N/_metadata` is not there.

| who sweeps | when | why the checkpoint cannot complete |
| --- | --- | --- |
| a subtask | at its attempt's first completed checkpoint | A later one has. |
| the JobManager | a second and a minute after its deletes, and at its exit | The folder had a checkpoint and has none, so the job has ended. And no job with its tag renews the name. |

A missing file proves nothing if one looks in the wrong place, such as a `file://` folder that is not shared. So the folder is taken from Flink's streams, and counts only once a TaskManager has seen a completed checkpoint in it.
From then on it is part of each snapshot's file name, which is all that the JobManager's delete is told. A running job pays two listings of its folder for each checkpoint.

| also considered | against it |
| --- | --- |
| A delete of a completed checkpoint releases all earlier ones. | `flink savepoint --dispose` of one retained checkpoint looks the same, and would take its siblings. |
| A listener for the job's status | It is one more setting, and it follows execution graphs, which the adaptive scheduler cancels at each restart. |
| A checkpoint lists the lost snapshots as its own files. | An abort deletes those too, and a job that ends first never lists them. |
| The JobManager waits for a dead job's lock to end. | That takes 10 s, and Flink halts an exiting JVM after 5. The audit's new last step, a cancel after a crash, left 18 ids. So the sweep unlocks the name, and sees whether it is taken again. |
| The sweep at the exit begins at once. | The same step left 9 ids: Flink was still deleting. It now waits a second. |

Snapshots still stay in three cases, since nothing shows that they are unwanted: a crash while a native savepoint is taken or disposed; a job that crashes and ends before its second checkpoint;
and a checkpoint whose `_metadata` a dying JobManager has left, which can be restored or disposed. The price of the rule is that a moved checkpoint counts as deleted. Flink does not support moving one either.

## The fourth design: no sweep at a job's end

An independent check showed two losses in the JobManager's sweep. Both took an absence for proof.

- Flink's local file system reports a folder that it cannot read as absent. If the mount was away while the TaskManagers were down for 2 s, the job counted as ended, and **all its state was released.**
- A job that was submitted again with the same id lost a first checkpoint that could still complete, if its TaskManager died after reporting it.

A marker file would show that the mount is there, but would not mend the second. So that sweep is gone, with the folder in each file's name and the listings.
The subtasks' sweep stays, since a completed checkpoint is its proof. Reading it again gave four more guards:

| what could go wrong | now |
| --- | --- |
| A late sweep meets the next submission, which counts from 1 again. | Only snapshots of an earlier epoch go. |
| The job was started from a moved checkpoint with its own tag. | The restored checkpoint is left to Flink. |
| The mount fails between two looks. | A local file must be known to be absent, and the completed checkpoint must still be there afterwards. No test covers this. |
| `execution.checkpointing.create-subdir` changes, and so the folder. | It is part of the tag. No test covers this. |

The price is a leak: a job that crashes and ends before its next checkpoint leaves snapshots. The audit's last step had demanded none, and we eased it, which was wrong. It let those of the last job's
pending checkpoints stay, deleted them by command, and failed on any other. It found 3 and 6 such ids in two runs. The second had all 13 faults, alone and each followed by a kill, and exact counts of 1,264,119 payments.

## What is built: the JobManager names the snapshots, and releases them at an abort

The audit's strict check went back first, and failed with 3 ids left.

Every sweep had tried to work out afterwards what the JobManager knew at the time. When it gives a pending checkpoint up, it calls `disposeOnFailure` on that one's storage location, to delete
the files that dead tasks never reported. And Flink uses a state backend as the checkpoint storage if it implements that interface, with no setting. So the backend now wraps the job's storage.

1. The JobManager draws one id for each checkpoint or savepoint. It reaches the subtasks in the barrier, within the reference to the storage location.
2. At `disposeOnFailure` it lists the job's partitions, and releases that id in all. It does so again after a minute or at its exit, for a segment that was still on its way.

This is safe because Flink has itself deleted that checkpoint, and nothing else has the id. Neither loss of the old sweep can come back: no folder is read, and no job's end is guessed.
What is left to chance is as with any late release. It could hit a later submission with the same job id, folder and checkpoint number, if 14 random bits are equal too.

| also considered | against it |
| --- | --- |
| The same hook, but it releases by tag and number, and sends no id. | Numbers start again with each submission. An aborted savepoint 5 would take the last submission's savepoint 5. |
| Snapshots are tentative until the JobManager confirms them, and an open drops the rest. | One more PUT for each partition before a checkpoint completes, and a job that has ended opens nothing. |
| A new JobManager releases what has no `_metadata`. | The old one may only be paused, and write that file afterwards. |
| The same, but it first writes a mark that the old one must look for. | Two more requests in each checkpoint, on the JobManager's main thread. A job that never gets a new JobManager leaks all the same. |

The price: Flink's file merging swaps the storage for a class of its own, which cannot read our reference, so it is refused. An abort costs two listings, and two requests for each partition.

Snapshots that only their taker reads, for a canonical savepoint or a change of TTL, now have a number of their own. No handle names one, so any job's sweep releases those of an earlier epoch.
Before, a change of TTL leaked its snapshots for good in a crash, and a savepoint's were found only by the same job.

| a crash of | during | its snapshots go |
| --- | --- | --- |
| a TaskManager | a checkpoint, or a native savepoint of either kind | at the abort |
| a TaskManager | a savepoint of the canonical type, whose call gets no barrier, or a change of TTL | at the next checkpoint of any job with that name |
| the JobManager | a checkpoint, or its discard | at that job's next checkpoint, and **never if it has none** |
| the JobManager | a savepoint of snapshots, or its disposal | **never** |

The last two rows have tests that are expected to fail. We know no safe rule that closes them.

## Native savepoints hold their rows by default

Flink's documents call a savepoint self-contained: one may copy it and dispose of the original, or delete its folder. With snapshots, the first lost the state and the second leaked it. So did a crash while one was taken.

| option | against it |
| --- | --- |
| Snapshots, and a warning in the guide | A documented use of Flink loses state under the defaults. |
| Flink's delete never releases a savepoint. | Each claimed savepoint leaks. |
| **The canonical format, and snapshots on request** | Taking one reads every row, and a restore writes them. Checkpoints and rescales are as before. |

The guide was then followed on Flink 2.2.0's own distribution, with its default memory. A job that checks each read went from RocksDB to Tidemark, then from a copy of a disposed native savepoint to
async state, and back to RocksDB. No read was wrong, and no snapshot was left.

It was followed again on 2.3.0, with the payments job: 1 GiB of state, two subtasks, 128 shards, one node of 512 MiB, storage at 20 to 200 ms, savepoints on tmpfs, and a load of 70 to 130 on 32 cores.
The TaskManager was killed during one savepoint, under Flink's default scheduler. All 441,504 cards had their counts at the end, and no snapshot was left.

| a savepoint of 1.2 GB | taken in, s | restored in, s |
| --- | --- | --- |
| Tidemark, sync, the canonical type | 11.0 | 36 |
| Tidemark, async, the native type | 10.3 | 43 |
| RocksDB, with the little managed memory that the guide leaves it | 39.2 | 28 |

The restore of a checkpoint took 4.5 s there, on a new TaskManager.

## Two jobs with one name

They fenced each other for ever. Now each subtask takes a lock on the name before it opens anything, and its TaskManager renews it every second.

| option | against it |
| --- | --- |
| Each partition refuses another job id while its owner writes. | An idle job has no protection, and two jobs that start together each win some partitions, and both fail. |
| A lock in the bucket | A PUT for each renewal, and one more on each restore's path. |
| **A lock in the memory of one task's primary and standby** | Losing both nodes frees it for a second. That costs a restart, and never data: epochs still fence. |

At first a task unlocked the name when it closed, so a waiting job took it at any restart. Now a TaskManager keeps it until Flink unloads the job's code there, which is when the job has no slot left.
One that leaves a running job unlocks it too, until another's next renewal. So a job that has had to wait needs the name to stay free for 2 s.

A job without TaskManagers holds no lock, so the refused job may be the older one. Flink discards the checkpoints of a job that fails for good. So only a job that owns nothing yet
is stopped, and any other keeps restarting, without touching a partition.

## Zones

Flink gives a subtask a range of key groups, whose primaries are in all zones, so subtasks cannot follow their primaries as Kafka Streams' tasks do. A TaskManager prefers a standby of its own zone instead.
By arithmetic, that keeps all reads local with two zones, and two thirds with three, against one third. A test shows the first. What it costs the nodes' caches, which then both hold a task's hot rows, is not measured.
