# How does a task answer any read of what it has lately read or written?

**The decision.** A task keeps *known ranges*: two bounds and all the live rows between them. Each write is applied to them at once, so
a read inside needs neither a node nor the overlay. Single keys and each prefix's newest range are in hash tables, and all other ranges in a
B-tree. One CLOCK, weighted by size, evicts across all tasks.

**The problem.** [The first cache](client-cache.md) remembered answers to questions, and only to those that the benchmark asks: a key, or the first
rows of one declared prefix. Workloads from outside showed three cliffs. A range that ends at the current time never hit. A range with no declared
prefix was never cached. And deletes reached the cache only when they left the tail, so each poll of a queue's head stepped over a minute of them.

## The options

These were reasoned about. Only the chosen one was built.

| question | chosen | and not |
| --- | --- | --- |
| Where is a range found? | Three indexes. A key may be in all three, and a write goes to each that is not empty. | One B-tree, which is simpler, but a get would take several misses of the processor's cache in place of two. |
| When does a write reach it? | At once. | As it leaves the tail. Then each read has to merge the overlay in, which is the third cliff. |
| What does an abort do? | It deletes the keys that were known to be absent. Of the others it forgets, in each span, from the first to the last. | An undo log costs each write a copy of the old row. And a range that was learned during the transaction has no old rows to go back to, so it would need the forgetting too. |
| What is evicted? | What has earned the least for its size: a hit earns 1 KiB and the bytes returned, and a pass of the hand costs the size. | Plain CLOCK or LRU, under which one hot key keeps 16 KiB of cold neighbours. |
| How does a time series stay small? | When memory is scarce, an append that finds its span full drops the lowest rows that no read has reached. | Keeping as many rows as the first read's limit, which is wrong for a window with no limit. |

## Asking for a little more

There are three rules, each for one kind of read.

- **A read runs off a page that its limit cut.** It asks for twice that page more, up to 128 KiB. That is a queue's head.
- **A range ends inside its prefix.** A second range, of one row, goes from that end to the prefix's. Usually it is empty, and then the next read up to a
  later time is known. To widen the first range would have returned the wrong rows for a read of the past. With no declared prefix it is asked only once an end has been
  seen to move, since it costs the node a seek in every run.
- **Twelve round trips in a row have each ended at a higher key.** The store reads ahead from there. Random keys do that once in 13!; at six, `peak` would
  have done it several times a second, and each time turned the overlay's hash table into a B-tree.

## Measured

`crates/protocol/vectors/known-ranges.txt` has the scripts, and `cargo test --test known_ranges -- --nocapture` prints these counts.

| script | reads | needed a node |
| --- | --- | --- |
| a key's latest 10 rows up to now, with a declared prefix; with none | 1,951; 1,950 | 1; 2 |
| the head of a queue of 50,000, ten at a time | 5,000 | 51 |
| timers that are due | 3,999 | 28 |
| short ranges that start among 15,000 deletes | 15,000 | 1 |
| keys that rise with time | 19,999 | 12 |

**What it costs `peak`,** whose reads the first cache was made for. Both builds ran at once on one machine of 8 cores, with
`tidemark bench peak --scale 0.05 --cache-on-tmpfs`, and without link-time optimization. On two machines it gave 4% and 3% fewer payments a
core-second. The workers took 5% more CPU, and 1.67 reads a payment reached a node, against 1.65.

## On the known cliffs

`tidemark bench shapes --workload NAME --scale 0.5 --seconds 15 --parallel 2 --cache-on-tmpfs`, at `1a64c7f` and `3494b14`. Each figure is one run, on
a machine of 8 cores, in records a core-second.

| workload | before | after | with `--no-disk`, before | after |
| --- | --- | --- | --- | --- |
| `queue-head` | 292, and held 25% of its rate | 15,584 | collapsed | steady |
| `latest-rows` | 9,708 | 22,731 | steady | **warm p99 of 17 ms;** steady in a second run |
| `delete-sweep` | 1,419 | 19,333 | collapsed | steady |
| `across-entities` | 13,527 | 26,312 | unsteady | steady |
| `long-queue` | 154, and held 15% | 10,618, with a p99 of 15 ms at the nodes | collapsed | holds its rate; cold p99 of 614 ms |
| `large-values` | 5,999 | **4,762** | steady | steady |
| `large-overwrites` | 404, collapsed | 448, collapsed | not run | not run |

## What the workloads corrected

- **No entry could take over an eighth of the cache,** which shut a third of `large-values`' hot documents out of its workers' 4 MB. The CLOCK already
  charges by size, so the bound is now a half. In one run of each: 6,018 records a core-second with the first cache, 5,122 with an eighth and 5,767 with a half.
- **An abort forgot whole spans,** and so the long stretch of deletes before a queue's head. Now it keeps their sides. On a queue that aborts one commit in 50,
  both builds at once: 33,724 and 39,078 records a core-second; at one in 500, 38,664 and 37,225. It was suspected of a draw's p99 of 594 ms,
  but that did not come again with either build.

## In Java

The Kafka Streams client has the same design. It replaced three mechanisms: a span for each prefix, copies of undeclared prefixes, and
[a cache of scanned pages](scanned-pages.md). `KnownRangesTest` runs the same scripts, with the same bounds, against a real node.

| what differs | why |
| --- | --- |
| An abort is a reopen. | Streams closes a task after any abort. |
| There is no doorkeeper. | A prefetched answer waits in the cache for its read, so it must be admitted. |
| Tails share the budget, and caches keep at least a quarter. | There is one setting. A punctuator's open transaction must not evict the page that it deletes from. |
| Sequences are followed downwards too. | Jobs collect the keys of a `reverseRange`, and then delete them. |
| A span drops an expired row only once it has expired for every open iterator. | An iterator must not show that a later write moved stream time. |
| An append drops no unread rows. | Spans split at 16 KiB, and the CLOCK evicts the halves that no read reaches. |

`RandomHistoryTest` compares every kind of read with a map, from 32 KiB of memory up, with iterators left open and a second thread
querying. The earlier cache failed its three cases with a retention: an open iterator left out rows.

**What failed.** At first all spans were in one `TreeMap`, and a search compared whole keys. The example job then ran at 0.84 of its earlier rate, and the
profile showed the searches. Now each declared prefix has its own index, and a span keeps 8 bytes of each key in an array.

**What it costs the example job,** whose reads the earlier cache was made for. Three builds ran `scripts/kafka-example throughput --only tidemark` at once, on a busy
machine and with nodes of the `dev` profile. These are medians of three runs, which differed by up to a quarter. [The cause was found later](kafka-tail.md#why-known-ranges-had-slowed-the-example-job).

| | events a second | CPU for each event, in the instance | in the nodes |
| --- | --- | --- | --- |
| before | 38,476 | 78.9 µs | 10.7 µs |
| known ranges | 34,242 | 83.5 µs | 5.8 µs |
| the same if an empty store is not wholly known, as after a task has moved | 34,391 | 108.8 µs | 13.2 µs |

## What it does not do

- The bound of a scan that moves on by more than one key at a time is followed only by the third rule, so only upwards.
- A row that is written and not read is not cached. It is in the overlay until the floor passes it.
- A batch still waits for its slowest answer.
