# The Kafka Streams client

## The problem

Streams gives a store its puts, and restores it from the changelog. It gives no offset with a put, no
epoch, and no word that a transaction committed: `commit` is also called after one that failed while
the instance closed. It reads one key at a time. And it may not be forked.

The options that have no numbers were reasoned about, not built.

## Where a segment comes from

- **From the puts, sent at `commit`.** It publishes aborted records.
- **From the puts, sent when the producer commits.** Safe, but a put lacks the record's timestamp and a
  duplicate's sequence number, so written and restored rows could differ.
- **From a consumer that follows the changelog.** Right by construction, but every record is read back,
  and the tail waits for the markers.
- **From the producer's sends (chosen).** The function that turns a restored record into a row turns a
  sent one too. A put only lets the task read its own write. A digest of both must match at each commit.

Every row's value starts with its record's timestamp. That costs plain stores 8 bytes a row, and spares
an import from knowing which stores are timestamped.

A segment claims all committed records of its offsets, but Kafka does not fence a zombie's sends, nor its
commit if that has no input offsets. So the client notes each record's offset. One missing offset after
a transaction of its own is that one's marker. Any other gap holds the segment back until it has been
read. Opening again at each gap would be simpler, and would let any zombie cause a rebalance.

## Who may open

The confirmation of rule 1 is that the group still has this thread's member id, and the thread the task. The producer cannot
give one without offsets to commit, and the assignment is empty during a rebalance, while the list of
members is not.

Every failure surfaces as a migrated task, from a read or the next poll. A corrupted task would be
cheaper, but Streams then commits the thread's other tasks, in a transaction that may hold this one's writes.

## Forgotten deletes

The store keeps no clock, and records bear event time. But markers bear the broker's, and a search by
time finds them. All after the first offset of the last half of `delete.retention.ms` is whole. Before it, the
store goes on only if no offset lacks its record, or if an import's mark is fresh. That was wrong: the search
finds records too. [Marks have replaced it](forgotten-deletes.md).

## The cache

**Later:** replaced by [known ranges](known-ranges.md#in-java), with an overlay apart from them.

The Rust client keeps an overlay and a cache apart, for the sake of aborts. Streams closes a task after any
abort, so here they are one map of spans, and a write that becomes durable is cached without a copy.
Within what a span knows, a delete just removes the row. Sessions delete once for each write, and
with tombstones a busy key would scan a whole flush's worth on each record.

## Speed

**Later:** [how keys are learned now](kafka-prefetch.md), and [the tail](kafka-tail.md).

`scripts/kafka-example throughput --runs 1`, on 8 cores that the broker, two nodes and the instance
share. Each figure is one run, with a seed of its own. The next two rows add `tidemark.memory.bytes=33554432` and
`tidemark.prefetch=false`. The last two are of a smaller job, which the example does not offer, so no command repeats them.

| job | how | events/s | instance's CPU for each | nodes' |
| --- | --- | --- | --- | --- |
| the example, six stores | RocksDB | 16,000 | | |
| | Tidemark, 512 MiB | 35,800 | 96 µs, under a profiler | 8 µs |
| | with 32 MiB | 23,400 | 64 µs | 13 µs |
| | without prefetch | 4,200 | 372 µs | 112 µs |
| its first aggregate alone, 20 million cards | RocksDB | 141,000 | 17 µs | |
| | Tidemark | 196,000 | 17 µs | 0.9 µs |

So the cache alone gives a quarter of RocksDB's rate, since the example looks up a new id for each event,
and that id is inside the value. Prefetching by the record's key would not have found it. The client
learns instead, from reads that waited, which bytes of the record were the key.

With 32 MiB the tails were often full, since a flush took longer than filling the other half. In the
profile, a fifth of the stream threads' time is in looking spans up, most likely for cache misses. A table
without pointers would be the next step.

## Compared with the Rust client

The Rust client went on changing after this one was written, so the two were read side by side, rule by rule. The seven
rules held in both. These differences were brought over, each with a test in `OverloadTest` that failed before:

| what happened | now |
| --- | --- |
| gRPC for Java buffers whatever it is given. A node that took no requests later got all 51 tries of a megabyte, which had waited in memory. | Requests wait in the client until the stream is ready, and those that are given up never leave. |
| A primary that was busy or had no lease got up to a megabyte of the tail with each try. | It is asked with one segment, and a busy one after a pause. |
| A prefetch that a live node was 400 ms late with was thrown away and sent again, for each record in turn. | Its answer counts whenever it comes. Only a silent node's is sent again. |
| A standby that did not know a new token yet ended the stream thread. | Only the primary's refusal is final. |

The Rust client also limits its hedges of slow reads, since a worker has thousands of reads under way. That was left out:
a stream thread has one, and prefetches are not hedged. A task that [stayed behind](idle-tasks.md) needed no change.

## Wrong guesses

- **`acceptable.recovery.lag` at its highest** was to prevent warm-ups. It does, and the default assignor then
  moves running tasks in any rebalance, since all instances look equally good. A test of standbys failed on
  that. The sticky assignor does neither.
- **A store may say that it is closed** while Streams looks it over at the start. That killed any
  instance with RocksDB's folders left, and only the migration test had one.
- **Being in the group is enough to open.** An open that is under way when its task is given up would fence the
  next owner. Of six faults put in by hand the tests caught five, and the sixth led to this.
- **RocksDB is a perfect oracle.** With keys that extend others by a zero, its key ranges lose windows.
  Read backwards, the record cache above either store shows deleted rows. The random test steps around both.
- **Any order of keys will do**, as the interface says. The record cache merges on RocksDB's order, so
  below a cache, scans of many keys are sorted into it as they stream.
- **All iterators are snapshots.** Kafka's own test requires a window iterator to see writes until its first use.

## Other versions and settings

See [kafka-versions](kafka-versions.md) and [at-least-once](at-least-once.md).
