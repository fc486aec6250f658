# The audit of a Kafka Streams job

## The problem

The Java client has its own tail, cache and prefetch, and learns of commits by wrapping Streams'
producer. [Chaos](chaos.md) runs none of that. The example's fault test compares committed output
with RocksDB's, so it misses a wrong answer in a transaction that aborts, or one that changes no score.

So `scripts/kafka-example audit` records every call that a job makes, and checks each. It was written
from the documents, the schema and Kafka's interfaces. The client's code was first read after that,
to explain a finding.

## What is the truth

The options that were turned down were reasoned about, not built.

- **The same calls on RocksDB, in the same task.** Both would share whatever Streams gets wrong, and
  they differ on expired windows after a restart.
- **The offset at which the client says that it opened.** That takes the store's word.
- **The input's offset (chosen).** Streams commits an input with its writes. Each input has its own
  timestamp, which its changelog records inherit. So a task that begins at some input must see the
  committed writes of all earlier ones, and no others. A superseded task gets no allowance.

Every input first writes a mark, which tells which life of the task has committed it. The changelog
must hold one mark for each input, and just the writes that those lives recorded. Each life draws its
own calls, so doing an aborted transaction again does not cover up what it left.

The price is that Streams' own record cache must be off, and the changelogs are not compacted.

## That it can fail

`FaultAuditTest` spoils a small history in nine ways, and each must break only its own promise. We also
built a client that takes a failed commit for a good one. In 15 s and two aborts, it gave 113 wrong
answers, to tasks and to external readers.

## What it found

**Kafka Streams 4.4.0 loses input.** In seed 3, one task's changelog lacked 628 inputs whose offsets
were committed. No read was wrong. Seeds 11 and 23, with more failing commits, showed the same, and so did
one of two runs on RocksDB alone. After a commit times out, Streams revives the task and means to seek
back. If a rebalance comes first, it makes the task anew and forgets to.
The client now guards against that: after a failed transaction, the thread gives up its tasks and joins again.

**Two timeouts in a row can hang a thread.** In seed 13 the commit that Streams tried again timed out
too. Streams then wrote outside a transaction, the thread died, and Kafka's producer never closed. The
stack shows no wait of Tidemark's. For a while the audit excused that, and restarted the instance. A real producer
does it too, and the client [now prevents it](bugs/thread-hangs-after-commit-timeouts.md). Any thread that dies is a violation.

## The runs

Release builds, on a machine whose load was three to seven times its cores. Before the guard:

| seed | what | seconds | calls | external reads | violations |
| --- | --- | --- | --- | --- | --- |
| 1 | | 25 | 355,014 | 1,603 | 0 |
| 2 | | 200 | 820,266 | 5,495 | 0 |
| 3 | standbys | 200 | 913,958 | 6,407 | lost input |
| 11, 12, 13 | one commit in 20 fails | 70 | | | lost input; 0; the hang |
| 23, 24 | one in 10 fails; standbys | 80 | | | lost input; 0 |
| 31 | one task, values of 12 KB | 150 | 68,706 | 2,336 | 0 |
| 51 | 70 s on RocksDB with an import, then a switch | 70 | 182,667 | 2,270 | 0 |

With the guard:

| seed | what | seconds | calls | external reads | violations |
| --- | --- | --- | --- | --- | --- |
| 61 | as 23; 37 commits timed out | 120 | 77,246 | 1,299 | 0 |
| 62 | as 23; 37 commits timed out | 120 | 64,158 | 1,214 | 0 |
| 63 | standbys; files of 16 KiB | 150 | 206,550 | 1,412 | 0 |
| 71 | commit fdfc1b8; 15 s of import first | 50 | 294,059 | 1,882 | 0 |

A seed fixes the input and the order of the faults, but not the calls. This is the form that lost input:

```sh
scripts/kafka-example audit --seed 23 --seconds 80 --rate 600 --fail-one-commit-in 10 \
    --faults instance_leaves_and_joins num.standby.replicas=1
```

## The comparison with RocksDB

The audit passed at `c677d2f` with many bugs in it that only a DSL job meets, or one whose changelogs forget. It cannot have either, as it judges by whole changelogs.
So `scripts/kafka-example compare` runs [another job](../clients/kafka-streams/example/src/main/java/dev/tidemark/example/BasketTopology.java) under the same faults,
and then on RocksDB without any, and compares their committed output.

- **Streams' defaults are on,** so which updates are written depends on the clock. Of a table, only each key's last value is compared. But each event is
  joined with its card's row, which shows a stale or a deleted one at once. What is emitted on close is numbered, so its order counts.
- **Log compaction runs all the time,** and forgets a delete after 30 s, or 90 s on several brokers. A store that has been behind for half of that is dropped and replayed.
- **Expired windows are trimmed** by the run, since Kafka's retention goes by the clock and event time is 20 times as fast. It passes nothing that is not durable.
- **`--on` moves the job** by rolling restarts, as the guide tells, while nodes and brokers fail. Its stores have plain suppliers, which Streams wraps in adapters.
- **An instance on RocksDB restarts without RocksDB's files,** from which it [would keep deleted rows](bugs/killed-rocksdb-keeps-deleted-rows.md). A violation names the engine and the instance that gave the value.

It needs `exactly_once_v2`, and no event is later than its grace period. It misses a wrong answer in a transaction that aborts.
[The check of the promises](promise-check.md#the-faults-behind-the-known-bugs) has its runs.
