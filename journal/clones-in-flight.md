# How is a running job with repartition topics cloned?

**The problem.** Each task takes its snapshot at a commit of its own. Between two tasks, records are always on their way, so 0 of 10 snapshots of a running `groupBy` job could be cloned. It had no rollback.

**The decision.** The whole job stands still for a moment. The command checks that by Kafka's own offsets, and saves what lies between each reader's offset and its topic's end. The clone's repartition topics begin with those records.

## What a cut needs

Take one partition of a repartition topic. Its reader has a cut at offset `r`. Each writer `w` has a cut at one of its commits, and `e(w)` is the offset after its last record there up to that commit.

- A record of `w` below `r` and from `e(w)` on is an **orphan**: the reader has it, and the clone's writer will send it again. There must be none.
- A record of `w` from `r` on and below `e(w)` is **in flight**. The clone must get it once, in its order.
- Writers interleave, so in a running job there is no one end for a partition. And one producer serves all tasks of a thread, so a producer id does not name a writer.

## Options

Only the last was built, so no other has a number.

| option | for | against |
| --- | --- | --- |
| Stop the job, as before | It is exact. | A rollback point costs an outage. |
| Pause the source topics until all is drained | Nothing is in flight, and the clone needs no change. | The job stands still for its whole internal backlog. Punctuators still write. |
| Markers in the topics, as Chandy and Lamport's | It is the known way, and works for cycles. | Streams on RocksDB, or on an earlier release, would process a marker. A reader must hold inputs to align them, and holding has lost rows before. |
| Name the writer's task and cut in a header of every record | Any record can be judged alone. | Every job pays about 20 bytes a record for ever, and processors see the header. |
| Cut readers first, and writers after them | Nothing pauses. This was the first plan. | A foreign-key join is a cycle: responses come back to the subtopology that sent the subscriptions. It has no such order. |
| Choose among many snapshots of each task | Nothing pauses. | A consistent set need not exist: the domino effect. |
| Pause only the internal inputs, for two rounds. This was the second plan | Tasks without such inputs go on. | Each thread must answer twice, with its generation, its producer's id and epochs, and its last acknowledged offsets. The cut is only as right as those answers. And a task with one paused input waits with its others, so most of a real job stands still anyway. |
| **Pause every thread, and look at Kafka before and after** | No thread answers anything. A bug in the pause, a lost instance or an old client can cost a retry, and never a wrong cut. A stopped or idle job takes the same path. | All output stops: for 2 s with 48 partitions, and 7 s with 480. |

## Why the check is enough

The first look reads each repartition topic's end, then its last stable offset, which must be the same, and then the job's offsets, which must be stable. The second look must find the same.
A record is acknowledged before its transaction commits. So no transaction that wrote there committed between the looks, and each record below those ends was committed before the first.
Every task's snapshot is of a commit between the looks. So each writer has all its records in its cut, and `e(w)` is simply the partition's end.

## The rest

| the question | option | against it |
| --- | --- | --- |
| How does the request reach a thread? | With the nodes' replies, as a snapshot's does | The usual writer has no store: `groupBy` is often a job's first step. |
| | **As an offset in the group of the checkpoints** | Two requests a second from each instance of such a job. |
| When does a pause end if the command dies? | At a time that the request names | It needs clocks that agree. |
| | **3 s after its number last changed** | The command must keep writing. |
| Where are the records kept? | In the snapshot's label | Every manifest write would carry them. |
| | A live store for each topic | `verify`, `rebuild`, `export` and the next snapshot would each have to skip it, and its last rows would outlive their snapshot. |
| | **One partition without a log, dropped once it has its snapshot** | Two commands at once fence each other, and one must be repeated. |
| How does the clone write them? | A transaction for each partition | One more kind of step to record. |
| | **In the transaction of its offsets** | Kafka ends a transaction after a minute, so over 1 GiB is an obstacle. |

Streams purges a repartition topic up to its committed offset. The job goes on before the records are read, so the request also holds purges back. If one comes all the same, the read fails, and the snapshot gets an obstacle.

A clone's `origin` gets the records too. Its offsets there are 0, so a clone of it would otherwise have lost them silently.

**Every clone waited 100 ms for each producer's close,** twice a partition, on the thread that runs all partitions. By that count it was 10 of the 15.7 s that the first clone of the pipeline's 48 partitions took. Closes now run beside the work.
The gain is not shown: later runs took 7.9, 12.8 and 27.8 s, at other loads. A repeat of a finished clone took about 30 s, for [a timer of librdkafka's](split.md#where-the-time-of-40-tasks-went).

## What stays refused

- `at_least_once`, since a reader may have records whose input was never committed.
- A topic of the job's own that it both writes and reads. Others may write it too, and the clone shares it.
- A record in flight with the timestamp 0, which librdkafka cannot write. A changelog's row has a header for that, but a job's processor would see one.

## Checked and measured

[split.md](split.md) has the times, since one trial takes both.
