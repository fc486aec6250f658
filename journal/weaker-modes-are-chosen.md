# A Streams job chooses its weaker modes

**The problem.** Eight of the known issues were wrong answers or losses in Kafka Streams jobs. Most had been fixed several times. Where Kafka leaves
no evidence the code guessed, and each better guess was wrong in some other history. Others were what stock Streams does on RocksDB too, and could never be closed.

## The guarantee

Streams' default is `at_least_once`. A job that dropped duplicates and set nothing lost the payment whose read timed out in an outage of 40 s: the task
was given up after 30 s, and its input came again to a store that had already seen it. The warning at the start had not prevented that.

| option | why not |
| --- | --- |
| Set `exactly_once_v2` for the job | It changes what the job's consumers must do, and needs rights on transactional ids. |
| Delete `at_least_once` | About 1,000 lines would go, but so would every job that uses Streams' default on purpose. |
| **Stop until the job chooses** | Chosen. It costs each such job one line. |

The check is in `TidemarkClientSupplier.configure`, which every way of configuring passes. It is not in `Tidemark.configure`, since tests under `TopologyTestDriver` call that too.

With `at_least_once` a read now waits until `max.poll.interval.ms`, as it already did for a thread with local stores. That alone removes the loss in outages of up to
five minutes. The price is that the thread's other tasks wait too, though their nodes may be up.

## Stores with logging off

With transactions, Streams erases them at any abort, on RocksDB too: a count of 1 for 4 records. Seven classes of 1,120 lines undid that, and three histories still lost rows.
They are deleted, and the job must name each store that it may lose. `true` was considered for the stores that it already covered. It is refused, since their risk has grown too:
the placeholders that kept them through a switch back are gone. And `true` would silently cover a store that is added later.

The mark that makes Streams before 4.3 wipe a folder after a crash stays. Without it such a store would keep uncommitted rows.

## Writes in `close`

Streams commits only tasks that have had input. So a task now takes part in the commit after its `init`, and an emission on close is noted in an unmoved offset.
The first gain by itself is that no record cache is flushed after the last commit, which let the special case for idle tasks go.

**A wrong guess.** The first version only set Streams' `commitNeeded`. It passed all tests, and skipped input: before 4.4 a revived task keeps the offsets that it had consumed,
and that commit wrote them. On 3.9.2 two of four records were never processed. The task now forgets those offsets first.

The test of that, `aTaskThatIsRevivedOutsideATransactionSkipsNoInput`, then skipped the same records on 4.4.0 in 29 of 31 runs, for another reason. That version
[forgets to go back](kafka-example.md#what-the-faults-found) if a rebalance follows a revival. Our guard gave the tasks up after an abort, and with no transaction open there is none. It now does so after any revival of a task that has had input.

With `at_least_once`, a record that was too large closed the fenced producer, and with it the other rows of that `close`. A refusal by the producer itself comes before
the record has a sequence number, so the epoch stays and the producer can stay open. A refusal by the broker still closes it. Either stops the job.

## A record ahead of the clock

One record 15 minutes ahead empties a window store that keeps 10 minutes, on RocksDB and on Tidemark. The Rust client now caps the lead at a part of the retention. The Streams client keeps its limit of an hour:

- Streams defines this answer. Its operators close their windows by the same stream time before any store expires a row.
- The DSL's retention is the window plus its grace, often a second or less. A share of that is ordinary clock skew, and a floor of a minute would still stop jobs and tests that send a record some minutes ahead on purpose, to close a window.
- The changelog keeps the rows for a day more, and `tidemark rebuild --timestamp-ceiling` brings them back.

A job that would rather stop lowers `tidemark.max.timestamp.ahead.ms`.

**Later.** The default now [refuses a lead that does harm](bugs/record-minutes-ahead-closes-current-windows.md).

## What is Kafka's own

`RocksDbControlsTest`, `TornTransactionTest` and `LogCompactionTest` run these on Streams 4.4.0 with no Tidemark in the job.

| the run | RocksDB gives |
| --- | --- |
| `at_least_once`: a paused instance wakes after its successor has stopped | a count of 3 for 101 records |
| Log compaction forgets a delete while the store is behind | the deleted row |
| Kafka tears a transaction | a count of 2 for 1 record |
| A late record for a closed window of 3 | 3 with no restart, 4 after one in place, 1 after a restore |
| `READ_COMMITTED` in a view without timestamps | the uncommitted row |
| `close` writes three rows to a cache that forwards | one row in the changelog |
