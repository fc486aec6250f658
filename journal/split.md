# How does a Kafka Streams job get twice the partitions?

**The problem.** A job whose input grows from 4 partitions to 8 dies with "invalid partitions". On RocksDB it must process its history again, which 20 TB does not allow.
An experiment had shown that one rule for each store gives exact output, and that two simpler ways do not: all rows to both children, and each row by the hash of its store's key.

**The decision.** `tidemark split` divides a snapshot into the changelogs of a new job, and then follows the old job's changelogs. Imports fill the new stores from there. The operator stops the job and grows its inputs, and the command sets the offsets.

## Who divides the rows

Only the last was built.

| option | for | against |
| --- | --- | --- |
| Fork each manifest, and let compaction drop the sibling's rows | Seconds, at any size. | Files shared between partitions, and a filter in every scan. A subscription's value must change, which a fork cannot do. The changelogs would lack the rows. |
| Each node divides its own partitions, side by side. The issue asked for this | The rate grows with the cluster. | Nodes know no Kafka, so the changelogs would lack the rows. Such a job starts empty on RocksDB with no error, which is why [`--never-on-rocksdb` was removed](a-clone-reserves-its-partitions.md). |
| The same, and the command logs the rows too | | The command reads every row anyway, so it is no faster than the next. |
| **The command divides them on their way to the changelogs** | No new request, no new format, and a clone's producer and marks. | One machine's rate, which is measured below. |

So the copy's rate is the command's, and not the nodes'. `--share` lets up to 16 machines each take some of the copiers. Their steps and fences were already apart, so it needed no new record. On one machine it gains nothing, and it was never timed on several.

## What keeps the new job from starting

| option | against it |
| --- | --- |
| Reserve its partitions, as a clone does | A reserved partition takes no import, and the restore that ends a reservation reads every file. The stop would grow with the state. |
| Streams' own check: the changelogs have 2N partitions and the inputs N | It holds until the inputs grow, also on RocksDB. A command that is killed just then leaves a job that starts without offsets. |
| A note among the offsets of a group | It expires after a week. |
| **The clone's mark, which is trimmed last, and which an open now looks for** | The changelogs cannot be compacted until then. |

## Where the rules come from

| option | against it |
| --- | --- |
| Try each rule on the rows, and take the one that fits | An empty store, or one partition, fits all. Nothing tells `both` from `one`. |
| Flags of the command | The operator would guess what the developer knows. |
| **The job declares them with its topology, and every row is checked** | A job with stores of its own needs one deploy first. |

The check is that the rule's hash modulo N is the partition where the row is. So it also finds a producer with another partitioner, which nobody would have thought to declare.

## The switch

The command does not grow the inputs: that cannot be undone, and other jobs may read them. It does not take the operator's word that producers have stopped either. It reads every unread record, and each must be where its key now belongs.
So producers may start again as soon as the topics have grown.

The command has the job drain its repartition topics before it asks for the growth, since a record there may fit no rule, and nothing can be undone afterwards. At first that was all.
But the usual way to meet this problem is to add partitions, and see the job die with records in flight. So the switch divides those too, by their keys, and writes them as a clone does.
For the same reason an input that has twice its readers' tasks at the snapshot counts as grown. The first version would have asked to double it again.

**That gave a wrong answer,** which the check of the promises found. The switch began each new partition at its first record, on the guess that no job can run once its input has grown.
One can, if only tasks without stores read that input: 12 of 40 keys were counted 4 times for 3 records. Each committed offset is now kept.

It could have copied only a stopped job's last commit. Instead the changelogs are followed, since each partition then needs only its own snapshot and offset, and the one consistent cut is that of the stopped job.

## Two wrong guesses in tests

One run of the trial differed from RocksDB in one session of 3,722, which looked like rows lost in the clone. The changelogs showed a payment that was 20 minutes late, between an open session and one that had long expired.
The job on RocksDB joined the two, and ours did not. Its store hides expired sessions too, so the row must have come from Streams' record cache, which any restart empties. Late payments now lie before all sessions.

A left join seemed to have lost its unjoined records in a split. It had them all. After a restart Streams' first scan leaves its "earliest time" at the latest row's, so it emits nothing until that one is due. It does the same on RocksDB.

## The first measurements

`scripts/kafka-example grow` clones the running pipeline, splits the clone, and compares the three jobs' output with that of one job on RocksDB. It has late and stale payments, open windows and sessions, timers, and a foreign-key join.
Each column is one run with `--kills 0`, of a debug build. All processes shared four cores of a machine at a load of 70 to 200, so only large differences mean anything.

| | small | ten times the cards and the backlog | ten times the partitions |
| --- | --- | --- | --- |
| options | `--cards 10000 --backlog 15000 --rate 200` | `--cards 100000 --backlog 170000 --spacing-ms 2 --rate 200` | `--partitions 40 --cards 10000 --backlog 10000 --rate 30` |
| partitions of all stores | 48 | 48 | 480 |
| the snapshot's pause, s | 2.7 | 2.0 | 7.0 |
| `clone`: MiB of files, s | 23, 15.3 | 263, 19.3 | 18, 33.2 |
| `split` until it follows: MiB of rows, s | 44, 27.5 | 290, 32.0 | 26, 69.1 |
| from the input's stop until it is ready, s | 14.7 | 13.8 | 31.4 |
| and until all new tasks have committed, s | 31.6 | 29.7 | **92.2** |
| values that equalled RocksDB's | all 157,904 | all 833,428 | not known |

The stop does not grow with the rows. It missed the minute at 40 tasks, and that run's final `verify` of 960 partitions had printed nothing after five minutes, which is as long as the trial waits. The next section has the causes.

**The trial finds wrong builds.** One build had three faults, and each showed in its own kind of output.

| fault | keys that differed |
| --- | --- |
| The clone leaves out the records in flight | 8 approvals |
| The split leaves out the offsets' metadata, with stream time | 324 scores, 200 hops, 100 sessions and 32 reviews, after stale payments were taken |
| Subscriptions keep their old partition | 54 risks, of which the first fault may have some |

## Where the time of 40 tasks went

The guess was round trips, one after another. That was right for `verify` and for the opens, and **wrong for the command:** it mostly waited for a timer of librdkafka's.

| what | how it showed | the change |
| --- | --- | --- |
| `verify` asked for each changelog partition under four kinds of store, with a GET each, in turn: 3,840 of them. | By counting. With 256 at once, its first line came after 11 to 13 s. | They are asked together. |
| It then checked four partitions at once, and each waits about 1.8 s for object storage. | On the same cluster, 2.2 partitions a second with `--parallel 4`, and 17 with 32. | The default follows the partitions' size, from 4 to 64. A fixed 32 was not taken: each would get 32 MiB, so a large partition's log would be read eight times as often. |
| **A pooled consumer that was given a new topic stood still until its next scan of topics, once a second.** | `strace` of a repeated clone: one metadata request and two fetches at each full second, and nothing between. | It asks for the topic's metadata before the assignment. |
| The wrapper's flush sleeps 100 ms, and a round had one for each parent. Each fill fetched its changelog's mark again. 64 readers shared 16 consumers. | By reading. | They are gone. **By themselves these gained nothing that could be seen:** a round took 29 s, against 22. |
| A copier waited for a parent's children to be durable before it read the next parent. | By reading. | It overlaps two parents. With the row above, the copy took 32 s, against 50. |
| The new instance made about 13 admin requests for each of its 960 stores, and that client sends a broker one at a time. | Thread dumps: for 15 s, nearly all of up to 946 opening threads waited for the admin client. | Questions that come during one request share the next. No answer is older than its question, so nothing is cached. The opens ended 6 to 7 s after the assignment, against over 22. |

Each column is one run of `--partitions 40 --cards 10000 --backlog 10000 --rate 30 --kills 0`, on five cores that also ran a build or other tests. The first also had a debug build and a far busier machine, so only the last two compare well.

| seconds | before: debug, load 100 to 250 | all but the metadata: release, load 35 to 80 | all: release, load 35 to 55 |
| --- | --- | --- | --- |
| `clone` | 37 | 35 | 23 |
| the same again, with nothing to do | 80 | 82 | 18 |
| the split's copy | 50 | 32 | 28 |
| its first round of following | 22 | 29 | 5 |
| from the input's stop until it is ready | 33 | 36 | 16 |
| from there until all 240 new tasks have committed | 62 | 38 | 26 |
| **the whole stop** | **95** | **74** | **42** |
| `verify` of 960 partitions | over 300, by the earlier run | not run | 30 |
| values that equalled RocksDB's | not run | not run | all 74,782 |

A second run of the last column, at a load of 50 to 90, stopped for 33 s (12 and 21), and verified in 31 s. All its 79,212 values equalled RocksDB's.

## The stop, once more

| what was done partition by partition | the change |
| --- | --- |
| A round gave a consumer one parent, and then one child, and waited for its fetch. | One consumer reads up to 256 partitions of a topic. A long range stays alone, and keeps its prefetch. |
| By reading, each child's replay asked Kafka four more things after its read: the topic's id, its two bounds and its settings. | They are asked once for all children of that read, and after it. The replay's checks are the same. |
| The look for unread input asked four offsets of each partition, in every round. The switch asked two, and read each partition alone. | One request gives a topic's offsets. |
| The snapshot paused the job, for 8 to 15 s at 40 tasks. No figure of the stop had counted that. | A split never needed one cut of all tasks, so it takes a snapshot with `--no-pause`. |
| A copier waited for object storage with two parents at a time. A command that is repeated during the stop opens all children again. | It has 16. Only the replays take turns. |
| Each task that started walked all stores of its thread, and so did each read that found no rule for its prefetch: 1.1 of 10.2 s in the thread's profile. | They look at the task's own. No run shows this gain by itself. |

The trial itself fetched all offsets once for each partition that it waited for. That is mended in all these columns, so they do not compare with the table above.
Each is one run of `--partitions 40 --cards 10000 --backlog 10000 --rate 30 --kills 0 --rollback no`, with a debug build of the command, release nodes, files in memory, and three cores for everything.
The host took up to 31% of the CPU, and the last run shared its cores with other tests. The last column has 400 partitions, 100,000 cards, three brokers, 24 threads, a release build and 32 cores.

| seconds | before: load 75 | the first three changes, with a profiler: load 45 | all: load 75 to 200 | all, ten times the partitions |
| --- | --- | --- | --- | --- |
| the snapshot | 14.6, with a pause | 14.6, with a pause | 12.8, with none | 25.2, with none |
| until the split follows | 41.8 | 29.1 | 25.6 | 47.8 |
| from the input's stop until it has seen the job drain | 11.6 | 3.3 | 3.7 | **3.3** |
| until the job has closed | 13.4 | 4.7 | 5.9 | 12.3 |
| until the inputs have grown | 14.3 | 5.5 | 7.3 | 13.9 |
| until it is ready | 18.7 | 9.3 | 9.5 | **it failed** |
| until the new instance has its tasks | 23.0 | 13.3 | 14.6 | |
| until all have committed | 59.5 | 37.9 | 48.5 | |
| values that equalled RocksDB's | not run | all 69,321 | not run | |

**The large run failed at its switch,** after the inputs had grown, and its message was lost. By counting, its 5,600 offsets with their metadata were over the 1 MiB that a broker takes in one request.
A test with 280 offsets of 4,000 bytes failed at that step, and passes now that they go 200 at a time. A clone had the same limit. **The large run was not repeated,** so that cause is inferred.
Reading found a second candidate, also mended, with no test: a pooled consumer did not look for the leaders of a topic that had grown.

On three cores that size could not be run: with 1,200 tasks a thread was fenced before the split had begun.

## In the operator's sequences

They had a Rust job, which cannot be split. A second kind now splits a real Streams job from 2 partitions to 4 and to 8.
A kill at a random time would seldom fall between the switch and the release, so a proxy holds the command at one of its writes to Kafka. In nine seeds, 63 commands were killed and 30 held, 7 of them in that gap.

- **They found one bug,** in two of those seeds. A command that was checking while another switched took the new job for a stranger's, and asked for another name. Nothing was wrong or lost.
- A wrong guess in the test: that a stopped job's stores keep their rows. A node that is killed goes back to what is durable, so the test now kills it before it notes the source.
- By reading, two commands that write the marks at once, and are both killed before the trim, leave a topic that must be deleted. The command says so, and the test would do it.

## What stands in the way

**Of a minute at any size.** The command's wait for the drain no longer grew between 480 and 4,800 partitions, with ten times the cores. Its switch at that size is not measured. These are left:

- **The new job's start** was 29 and 39 s of the 38 and 49, for 240 tasks on one thread. In the first run, 4 s were its JVM and its group, 6 s its opens, and 19 s its first 1,000 payments.
  Those are CPU, in a cold JVM on shared cores: the thread's waits of over 10 ms were 1.9 s in all. A fifth of its samples searched for prefetch rules, which each task learns for itself.
  It divides among instances. It cannot come before the stop, since Streams refuses changelogs that have more partitions than the input.
- **The old job's close** took 9 s for 1,200 tasks, and was not traced.
- **A buffer of `suppress()` has no index after a split,** so each task reads all of it before its first record. That grows with the rows. The index's rows need offsets of the changelog, which only an owner has to spare.
- By reading, with replicated changelogs each store's first open makes a consumer for each replica, since the offsets still name the old stores. Every run here had one replica.

**Of a fast copy.** A release build copied the 298 MiB of `--cards 100000 --backlog 170000` in 13.7 s, with the topics and the checks: 12.7 MiB/s from each of two nodes, as the debug build did.
Four shares took 13.5 s. Each is one run, on five cores with the broker, the nodes and the idle job. Both took 17.5 core-seconds in the command, so **one core copies 17 MiB/s.**
Its profile is flat: librdkafka's threads have 54%, the division with the calls of its producer and the async work 31%, and no function has over 8%, which is LZ4. That is the cost of each record, which is written and then read back.
So nothing simple is left. 20 TB would take 310 core-hours: at best 36 minutes on 16 machines of 32 cores, but there are only 16 copiers, each with a few threads. At about 2 cores each that is 10 hours, if Kafka keeps up.
To gain more, the command would have to write whole record batches itself, and give the nodes its rows without reading them back.

**Nodes still do not copy the rows,** as the issue asked. They know no Kafka, and the changelogs must have every row, or a return to RocksDB starts empty. So each node would need a transactional producer, the job's login to Kafka, and the fences and steps that the command has.
That would be a second copier, not a replacement: the command must still follow the changelogs. Nor would the rate then follow the nodes, since the brokers work at least as hard as the command.
Until it followed, the split of 480 partitions with 22 MiB took 11.6 core-seconds in the command, 26.6 in the broker and 4.5 in the nodes. That of 4,800 took 236, 235 and 33. The brokers' include the running job's.
Both are mostly the cost of each partition, and not of its rows. The command's grew twenty times for ten times the partitions, and that was not profiled. The rate for large partitions was not measured again, and the work for each row has not changed.
