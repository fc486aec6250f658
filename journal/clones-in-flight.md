# How is a running job with repartition topics cloned?

**This is a design. None of it is built or measured.**

**The problem.** Each task takes its snapshot at a commit of its own. Between two tasks, records are always on their way, so 0 of 10 snapshots of a running `groupBy` job can be cloned. It has no rollback.

**The proposal.** Every thread pauses its internal inputs, and once all have, each takes its cut and goes on. What lies between a reader's cut and its writers' cuts is saved with the snapshot, and the clone's repartition topics begin with it.

## What a cut needs

Take one partition of a repartition topic. Its reader has a cut at offset `r`. Each writer `w` has a cut at one of its commits, and `e(w)` is the offset after its last record there up to that commit.

- A record of `w` below `r` and from `e(w)` on is an **orphan**: the reader has it, and the clone's writer will send it again. There must be none.
- A record of `w` from `r` on and below `e(w)` is **in flight**. The clone must get it once, in its order.
- Writers interleave, so there is no one end for a partition. And one producer serves all tasks of a thread, so a producer id does not name a writer.

## Options

| option | for | against |
| --- | --- | --- |
| Stop the job, as today | It is exact. | A rollback point costs an outage. |
| Pause the source topics until all is drained | Nothing is in flight, and the clone needs no change. | The job stands still for its whole internal backlog. Punctuators still write. All instances must agree when to go on, and a killed command must not leave them paused. |
| Markers in the topics, as Chandy and Lamport's | It is the known way, and works for cycles. | Streams on RocksDB, or on an earlier release, would process a marker. A reader must hold inputs to align them, and holding has lost rows before. |
| Name the writer's task and cut in a header of every record | Any record can be judged alone. | Every job pays about 20 bytes a record for ever, and processors see the header. |
| Cut readers first, and writers after them | Nothing pauses. This was the first plan. | A foreign-key join is a cycle: responses come back to the subtopology that sent the subscriptions. It has no such order. |
| Choose among many snapshots of each task | Nothing pauses. | A consistent set need not exist: the domino effect. |
| **Pause only the internal inputs, for two rounds** | It fits any topology, no record changes, and nothing is drained. | Readers of those inputs stand still for a second or two. |

## The design

1. **The request must reach threads.** Today it reaches partitions, but the usual writer has no store: `groupBy` is often a job's first step.
   So the command writes it as an offset's metadata in the group `JOB-tidemark-import`, which each instance reads once a second. Threads answer there too.
2. **Round one.** A thread pauses its internal inputs in `ConsumerWrapper`, and answers with the group's generation. From then on it polls no record that could be an orphan. What Streams has queued may still be processed.
   A task's other inputs wait for a paused one that has a lag, so no record changes its order.
3. **The command reads the internal partitions' stable ends, `E`,** once every member has answered. All committed records below them come before every cut, whichever producer wrote them. That covers tasks that have moved.
   An open transaction of a lost instance holds `E` back until it is aborted, so the command first waits for the ends of before round one to be stable.
4. **Round two.** A thread cuts all its tasks at one commit, with the snapshots that `WantedSnapshots` takes today, and resumes. What it then reads is after its own cut, and so is no orphan.
   It answers with its input offsets, its producer's id and epochs, and the offset after its last acknowledged record in each internal partition. `ProducerWrapper` sees those. From `E` on, a record is in flight if it is below its producer's end.
5. **Facts are checked, and not inferred.** The attempt starts again if a generation or a producer differs between the rounds, or if the answers lack a task. A pause ends after 5 s whatever the command does, and the thread then gives no second answer.
6. **Streams purges** a repartition topic up to its reader's committed offset, every 30 s. So the command copies the records in flight at once, and `AdminWrapper` skips purges for a minute after a request.
   If a topic's start has passed `r` all the same, the attempt starts again.
7. **They are stored as rows,** of a store `TOPIC.in-flight` whose key is the offset, with a snapshot of the same name. Backups, restores, expiry and deletion then need no change. The snapshot is marked complete last, as today.
8. **The clone** creates its repartition topics, and writes each partition's records in one transaction with the reader's offset of 0. That offset records that the step is done, and an attempt that was killed leaves only aborted records.
   The clone's partitions stay reserved until then, as they do now for its changelogs.

## What stays refused

- `at_least_once`, since a reader may have records whose input was never committed.
- A topic of the job's own that it both writes and reads. Others may write it too, and the clone shares it.
- An instance of an earlier release in the group: it gives no answer, and the command names it.

## The test

The pipeline at its full rate, with a snapshot every few seconds under kills and moves. The source's output up to each cut, and then the clone's, must equal that of a job on RocksDB that never stopped.
The command is killed at each of its steps, and repeated. Two wrong builds must fail: one without the pause, and one that takes all records below the partition's last end.

## Open questions

- How long the pause is with 2,000 tasks. It is bounded by the slowest instance's look at the request, so that may have to come through the nodes.
- A reader that is hours behind has hours in flight. The command should show their size, and refuse above a limit.
- Whether `split` can use the same cut, and divide the records in flight in place of draining them.
