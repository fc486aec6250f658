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

## What stands in the way

**Of a minute at any size.** The stop still grows with the partitions. Each round of following reads every changelog partition that has moved, 16 at a time: 5 s for 480 parents. The switch takes two to three rounds.
So by that rate one command passes the minute at about 2,000 busy partitions, before the new job has started. That was not run. The new job's part divides among its instances, and here one had all 240 tasks.
Of its 26 s, 4 are its JVM and its group, and 6 its opens. The rest is its first records, which were not traced.

**Of a fast copy.** A release build copied the 298 MiB of `--cards 100000 --backlog 170000` in 13.7 s, with the topics and the checks: 12.7 MiB/s from each of two nodes, as the debug build did.
Four shares took 13.5 s. Each is one run, on five cores with the broker, the nodes and the idle job. Both took 17.5 core-seconds in the command, so **one core copies 17 MiB/s.**
Its profile is flat: librdkafka's threads have 54%, the division with the calls of its producer and the async work 31%, and no function has over 8%, which is LZ4. That is the cost of each record, which is written and then read back.
So nothing simple is left. 20 TB would take 310 core-hours: at best 36 minutes on 16 machines of 32 cores, but there are only 16 copiers, each with a few threads. At about 2 cores each that is 10 hours, if Kafka keeps up.
To gain more, the command would have to write whole record batches itself, and give the nodes its rows without reading them back.
