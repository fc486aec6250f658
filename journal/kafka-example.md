# Testing and timing a Kafka Streams job

**The problem.** We claim that a job gives the same output on Tidemark as on RocksDB, through faults, and that
it is no slower. Both claims need a real job on a real broker, and a comparison that is fair to RocksDB.

## A job whose output can be compared

The example has one input, no repartition, and no event later than its grace period. So its output depends
on the input alone, and RocksDB gives the right answer afterwards. With Streams' cache off, every value of
every key is compared. With it on, the last is, and holds a checksum of all the payments in their order.
A client that was changed to send after a failed commit fails the test.

## What the faults found

- **An instance with task folders on its disk died at its start**, which is every instance that migrates.
  Streams commits such stores before it has a thread, and ours said that they were closed.
- **Streams 4.4.0 can skip input, on RocksDB too.** After a commit times out it revives the task, which is
  to go back to its committed offsets once it is restored. If a rebalance ends in the very next poll, it
  closes that task and makes a new one, which reads on from where the consumer is. With a rebalance forced
  after each of 10 timeouts, a job on RocksDB wrote 19,187 of its 24,212 records. The client now gives up the
  thread's tasks after any failed transaction, at the price of a rebalance. `CommitTimeoutTest` at first only
  made that sequence likely: without the guard it stalled in five runs, gave a wrong output in one, and passed in two. Its
  rebalance now ends within the one poll, and without the guard the output was wrong in six runs of six. The one stall
  that we looked into was the test's own: its producer had committed behind Streams' back, and then never closed.
- **A commit that came after the broker's timeout ended the thread.** The broker calls that an invalid state, and
  Streams takes only a fenced producer for a lost task. The audit found it. The client now turns the one into the other.
- **A lone broker that restarts can lose a transaction's markers**, killed or stopped cleanly. Its segment
  files then show a producer's records of one epoch followed by those of a later one. Either the next marker
  decides both, or none comes and every restore waits for ever. After kills we saw it with no Tidemark code
  running. In a clean stop, [the broker skips them](chaos.md#tests-that-were-changed-after-they-failed). We did not
  find the cause after a kill. It breaks what every promise assumes of the log, so the fault test runs on three
  brokers, with three replicas of every topic and two of them in sync. A partition then has a leader to take its
  marker while a broker is away. The test kills one broker and stops the other two, each in turn. The import's test kills it between transactions.

Before the guard, two runs of the fault test lacked payments, one with a killed broker and one with
standbys. We blamed the first on the broker too soon. Skipped input fits both, but their topics were not
kept, so that is not proven. A failed test now keeps everything.
With the guard, six runs with standbys passed. One in four had failed, so that is weak evidence.

## The benchmark

The results are in [the guide](early-measurements.md#kafka-streams).

- **The first version was unfair to RocksDB.** Event time ran 160 times as fast as the clock, so it made and
  dropped segments all the time. Event time now runs at about the real rate.
- **Busy sessions are RocksDB's worst case.** Each update leaves a tombstone that every later lookup of that
  key steps over. Over 1.5 million events it fell below 6,000 a second, and all six samples of its stack
  were there. That is real, but would flatter us, so the job is timed without its sessions too.
- **The id of a payment is in the record's value**, and is nearly always new. That read is the one that no
  cache can answer, and prefetch must find the key by itself.
- **A move's clock starts with the poll that brings the task**, since Streams makes its tasks inside it. It
  stops when an event has been through the stores, and so includes a cold JVM and the first reads.
