# A release rides on the next snapshot

**The problem.** When Flink discarded a checkpoint, the JobManager had each partition's primary make the release durable at once. That took two PUTs a partition, as many as an idle partition's snapshot.
It was done so because a node that crashes forgets a release which only waits for a flush.

## Options

| option | verdict |
| --- | --- |
| The task sends the release with its next snapshot. | Only the JobManager knows what is discarded, and a task may never take another. |
| The node holds its answer until the next flush. | It needs new nodes, and keeps a call open for each partition. |
| The JobManager sends the release without a flush, and later repeats it with one. | Chosen. The repeat costs no PUT if a snapshot has carried the release, and the nodes stay as they are. |

The repeat comes when the second checkpoint after the release completes, after a minute, at the job's end, or at the process's exit, whichever is first.

Nothing is freed earlier than before. Nothing leaks either: only a checkpoint with a [release mark](flink-release-marks.md) is released so, and its mark stays until the repeat is confirmed.
Aborted checkpoints, claimed ones and disposed savepoints are released at once, as before. The cost is that a discarded checkpoint's files stay for one more interval.

## PUTs

One small aggregate on 32 shards. The counts include the node's lease, at one PUT a second, and Flink's own files.

| checkpoints | before | now | for each partition |
| --- | --- | --- | --- |
| every 5 s, all partitions written | 163 | 105 | from 5 to 3 |
| every 5 s, idle | 140 | 79 | from 4 to 2 |
| every 5 s, Nexmark's q17 at full speed | 353 | 107 | from 11 to 3. Most of that is [write-back](flink-write-back.md), which spares the early flushes. |
| every 60 s, without the lease | about 170 | about 170 | 5 |

**Checkpoints that are more than 55 s apart gain nothing.** A node promises external readers to mark a snapshot complete within a minute, so it flushes by itself before the next one.

## A wrong guess

A test waited for a released snapshot to become unreadable. But a node serves it until the release is durable.
