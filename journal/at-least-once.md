# Kafka Streams without transactions

**The decision.** With `at_least_once`, a record is committed once all in-sync replicas have acknowledged it. The client flushes the
thread's producer at a poll every 100 ms, and takes that, and each of Streams' own flushes, for a commit. All else is as with transactions.

## The problem

It is Kafka's default, and we refused it. There is no commit to watch, nothing fences a zombie's records, and Streams flushes only every 30 s.

## When a segment is cut

Only the last was built.

| option | why not |
| --- | --- |
| At Streams' flushes alone | 30 s of writes would be outside the tails' bound, and a move would replay them. |
| As acknowledgements arrive, with no flush | The overlay would need transactions that are sealed and not yet in the tail: a second state for every write. |
| **A flush of our own** | Chosen. The thread waits for one round trip to the brokers every 100 ms, which is less than a transaction costs. |

## What differs from transactions

- **No offset is a marker.** A gap of one offset is verified like any other, and a store that lacks the log's last offset is behind.
- **A zombie's records are committed,** so the store must take them. The owner gives its tasks up and opens again. Replaying them in place
  would leave Streams' record cache stale. An idle owner has no gap to notice, so it asks for the log's end every 5 s.
  **Later:** that [lost the owner's updates](bugs/zombie-overwrites-the-new-owners-rows.md). It now keeps its rows, and logs them again.
- **A failed send** ends the ownership, since the record may be in the log. The thread joins again, as after [a failed transaction](audit.md#what-it-found).
  A record that Kafka will never take, such as one that is too large, stops the job instead, whatever its `ProductionExceptionHandler` says.
- **A failed read that a processor caught** throws from Streams' next flush, before the input's offsets are committed.
- **Restores read only committed records.** Streams would read the aborted ones of a job that once had transactions, and an import would not.
- **`acks=1` is refused.** A new leader may put other records at offsets that the store has, and nothing would show it.
  So may an unclean leader, with either guarantee, and a changelog that allows one is refused too.

## How the audit checks it

An input no longer tells which writes came before it. So each life records where Streams found the changelog's end when its restore
began, and the offset that its store claims. The claim must cover that end, and every answer must follow from the changelog up to the claim and the
life's own writes. A false claim can only fail the check. Each input's writes must all be in the changelogs from at least one life.

[The example's fault test](kafka-example.md) cannot compare output, which has repeats and gaps. It checks only that no thread dies of Tidemark,
and that the stores equal their changelogs.
