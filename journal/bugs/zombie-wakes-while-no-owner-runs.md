# A zombie that woke while no owner ran had the last word in the changelog

Found by a developer who was trying to break the fix of [`streams-2`](zombie-overwrites-the-new-owners-rows.md). Fixed, but for the cases at the end.

**How it showed.** With `at_least_once`, an owner counted 100 payments and stopped. A zombie then woke and logged 2. RocksDB restored 2, and after log compaction so did a new store.

**Cause.** The broker took the zombie's record, and no reader can bring back what log compaction has removed. The broker refuses a record for one reason that an owner controls: the
partition has one with the same producer id and a higher epoch. But each stream thread's producer has an id of its own.

**Fix.** All the owners of a changelog write it under one producer id, each with an epoch that follows from its store's. From an owner's first record on, the broker refuses those of
earlier owners, also of one that had never written. These are just the records that a replay calls *late*. There is no transaction, so there is no marker, abort, timeout or coordinator, and no new permission.

- The id is above 2^62, where no broker's own ids are. Kafka's producer has no setting for it, so `FencedProducer` sets a private field.
- Output topics must not share the id, so a thread has more producers: one for each epoch that its stores have. They come from the job's `KafkaClientSupplier`, with Streams' settings, and are flushed with Streams' own.
- After a failed send Kafka's producer raises its own epoch, so ours closes at the first. Streams is not told of a refusal. Its input is not committed, and the thread gives its tasks up.
- A zombie that opens late gets no epoch from the store, so it cannot fence the rightful owner. If the store's epochs have started over, the open sees that in `describeProducers`, and takes another id.
- Two owners with the same id and epoch could lose a record, which the broker would take for a repeat. Two clusters issue the same epochs, so the id depends on the cluster's.

**Test.** `BrokerFenceTest`, on real brokers of 3.9 to 4.4. Three audits with `at_least_once` and 74,000 inputs had no violation and no late write.
`FaultTest` with `at_least_once` did not end on an overloaded machine, with this fix or without it: once there was a backlog, its sends failed faster than the job could commit.

The fence brought bugs of its own, which are fixed: [skipped input](input-is-skipped-after-a-failed-send.md), [a job that stopped](delete-of-an-absent-key-stops-the-job.md), [one that did not](refused-record-is-sent-for-ever.md),
[a task that did not start](moved-task-waits-for-its-producer.md), and [a full heap](producers-buffers-fill-the-heap.md). It also showed [a thread's death](thread-dies-as-it-joins-again.md).

**Cost.** Each of those producers takes a thread, 4 file descriptors and 280 KB of heap, beside what it buffers. A thread has one while its stores have been opened equally often, and at worst one for each store.
They are flushed one after the other: 200 took 0.2 to 0.5 s on an overloaded machine. An open makes two more requests, and may wait for a producer to connect and log in. Their client ids end in `-tidemark-N`,
which matters to quotas by client id, and Streams' producer metrics no longer count the changelogs of remote stores.

## A transactional id was built too, and loses rows

That build had a producer with a `transactional.id` for each changelog partition. The open fenced the last owner's, and then confirmed its membership again. Records waited in memory for the flush, which began, sent and
committed a transaction, so that none was open while a read waited for a node. On a real broker it passed the seven runs of `BrokerFenceTest` that had a zombie.

But an instance that dies within that flush leaves records which are aborted. Without transactions Streams restores with `read_uncommitted`, so RocksDB takes them. A job that puts a row only if it is absent then
found the row, wrote nothing, and committed its input. The next owner on Tidemark had no row, and log compaction would have taken it from RocksDB's next restore too.
`aRowThatRocksDbHasRestoredAfterACrashStays` is that run. It needs only a crash during a move from or to RocksDB, and no zombie. Nothing of ours runs in that restore, and Kafka cannot be made to commit a dead producer's transaction.
So that bug is worse than this one, and the build was dropped. It was not run without permission for the id, with many tasks, or in the audit.

No setting holds log compaction back until an owner has answered. `min.compaction.lag.ms` only delays it, and by the records' own timestamps. An open transaction stops it, but also every reader, and for at most 15 minutes by default.

## A job that wraps its producers, or has idempotence off

Such a job had no fence, since the id can be set only in an idempotent `KafkaProducer`. Libraries for tracing wrap them.

**Fix.** `WrappedProducers` finds Kafka's producer through the wrapper's fields, and through dynamic proxies. The records still go through the wrapper. The changelogs' producers are idempotent even if the job's are not.
A job may have turned that off because its brokers refuse it. So if such a thread's first producer gets no id in time, the thread goes on without the fence, and warns.

**Test.** `BrokerFenceTest.soItIsIfTheJobWrapsItsProducersOrHasIdempotenceOff`, `theJobsWrapperSeesEachRecordAndIsClosed`, and `aJobWhoseProducersCannotBeFencedWritesThroughThatOfStreams`.

**Cost.** Those jobs now have the fence's costs too. With idempotence off, the changelogs' producers ignore the job's `retries` and `max.in.flight.requests.per.connection`, and where brokers refuse it a thread's first open
waits for `tidemark.request.timeout.ms`. A wrapper that sends records of its own through the same `KafkaProducer` would send them under the shared id, where the broker may refuse them or take them for repeats.

## Where the fence is not in force

**Later:** [a restart of all nodes keeps the id, and a thread that has stalled asks the group](zombie-writes-where-the-broker-has-no-fence.md).

There the broker takes the zombie's records as before, and [`ZombieTest`'s expected failures](zombie-overwrites-the-new-owners-rows.md) show what can follow. The broker's only other fence is a `transactional.id`,
which failed as told above.

| case | why this fence cannot cover it | expected failure in `FenceGapsTest` |
| --- | --- | --- |
| The zombie is on RocksDB or an earlier library. | It writes under an id of its own, and [its epoch cannot be raised](zombie-overwrites-the-new-owners-rows.md). | |
| Its successor is. | Nothing of ours runs there. | |
| The job's supplier hides its `KafkaProducer`, gives the same one each time, or forces idempotence off. The log says so. | The supplier is the job's only way to its brokers, and may encrypt or route records. A producer that goes past it would write another changelog. | |
| The successor has `exactly_once_v2`. | Its records must be in the thread's transaction, whose id the coordinator gives. One outside it would commit even if its writer were a zombie, which is this bug again, in a job that is free of it. | |
| The brokers are older than Kafka 2.8. | They have no `describeProducers`, so an owner cannot see that its id and epoch have been used. That loses a record, as below. | |
| All nodes have restarted between the two owners' opens. Or it is the store's 2,048th open, or a multiple. | The id changes. An epoch has 15 bits, and for the restart see below. | `soItIsIfAllNodesHaveRestartedBetweenTheTwoOpens` |
| The successor's last record is older than `producer.id.expiration.ms`, a day by default. | The broker forgets the id, at a check every 10 minutes, and only a record renews it. While no owner runs, nobody can write one. The broker goes by the record's timestamp, which is the row's, so this also meets a job that works through old input, until its next write. | `soItIsIfTheOwnersLastRecordIsOverADayOld` |
| The changelog is trimmed to its end, and the broker then restarts. | The broker rebuilds its ids from records and snapshots above the log's start, and has none. No owner need run in between, so nobody can write one. | `soItIsIfTheChangelogWasTrimmedToItsEndBeforeThat` |

**One id for all clusters was built, and loses a record.** It did refuse the zombie after a restart of all nodes. But a node cannot tell that restart from a start on a copy of the bucket, which issues the same epochs again.
With a zombie on the original, two owners then had one id and epoch. The broker took the rightful owner's record for a repeat of the zombie's, acknowledged it, and did not write it.
That needs neither RocksDB nor log compaction to do harm, so it is worse. `theRecordOfAnOwnerOnACopyOfTheBucketIsNotTakenForARepeat` is that run.

**Two more ideas were tried** with the fence's producers on a real broker, and not built into the store. Each narrows a case without closing it, and adds records to the changelogs of jobs that have no zombie.

- After a restart of all nodes, the new owner logged one record under each id that `describeProducers` showed, with the next epoch. The broker then refused a zombie that had written before, but took the record of one that had not.
  Each such record also keeps its id from expiring, so the ids pile up: after six restarts, an open made six more producers and logged six more records. A store with no row has nothing to log.
- An owner whose records were two days old ended its flush with the delete of a made-up key, with the present time. The broker then kept the id and refused the zombie. But it goes by the id's last batch only.
  After the owner's next old record it forgot the id at its next check, and took the zombie's record. So an owner that dies within a flush is not covered, and every other reader of the changelog would meet a key that it cannot decode.
  An operator can raise the brokers' `producer.id.expiration.ms` above the age of the input instead.
