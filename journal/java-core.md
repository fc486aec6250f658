# A Java core for more than one stream processor

## The problem

The Java client was one folder inside the Kafka Streams module, and 15 of its 49 files formed a cycle through `Partition`. A backend
for Flink needs the same tail, cache and routing, but uses them differently: one process owns hundreds of partitions, and hands over
up to 1,000 reads at a time from a thread that must not wait. Three things stood in the way.

- A read was driven by the thread that waited for it. That thread counted the primary's silence and sent the hedge.
- Each partition had a thread to send its tail: 624 threads for 600 partitions.
- Every request was a message of its own.

## The packages

The classes that a stream processor uses kept their package, so no import of the Kafka Streams module changed. The price is that
`dev.tidemark.client` has two layers, the shared words and the handles, which `LayersTest` tells apart by class. The other option was to
move `Client` and `Partition` to a package of their own: cleaner, but the two classes that a reader looks for first would be hidden.

The cycle had one cause: readers and the sender took the whole `Partition`. They now take `PartitionState`, which has the lock and calls
no node. Only `transport` names gRPC, and only `tail` and `cache` hold rows, so frames and buffers off the heap each replace one part.

`TaskPlacement` knows no Kafka either, but stays with the assignor: Flink places its own tasks.

## Reads as futures

| option | why, or why not |
| --- | --- |
| A pool of threads that run the blocking read | The least code. But a batch over 600 partitions needs 600 threads, or waits in turns behind a dead node. Not built. |
| A second, asynchronous path for batches | Two hedging state machines to keep in step. Not built. |
| A timer for each read | The timer's thread wakes for every read, which [the Rust client had to undo](failure-detector.md). Not built. |
| **Every read is a future, and one timer ticks those that are unanswered** | Chosen. A blocking read waits for its future. |

A reply completes its future on the connection's thread. Errors and ticks go to the clock's thread, so the hedge needs no lock. A
connection can fail its calls while a lock of its node is held, and a retry takes the router's lock first: run in place, the two could
deadlock when a client closes.

One behaviour changed. A prefetch is now hedged while nobody waits for it. Before, it was given up when a read found its node silent,
and each of its keys then cost a round trip to the standby.

A `ReadBatch` sends each node one message, with a `Read` for each partition. One `Read` for all stores of a task would save a few
bytes, but a refusal is for the whole `Read`, so one fenced store would fail its neighbours.

## One sender

The sender is the same state machine, written as steps that a shared thread runs. It no longer evicts after the floor has risen:
that only frees memory, and a long eviction would hold up every other partition. It has its own thread and not the clock's, since after
a failover all tails are sent again just when hedges are due.

## Measured

Two nodes, 2 million rows of 200 bytes, skewed keys, a client cache of 8 MiB, and every value checked. The old and the new client ran at
the same time, each on nodes of its own, at a load of about 100. Ranges are two rounds of one run. CPU is the client's.

| | 12 partitions, before | after | 600 partitions, before | after |
| --- | --- | --- | --- | --- |
| threads | 32 | 20 | 624 | 24 |
| rows written a second, by 4 threads | 303,000 | 276,000 | 267,000 | 274,000 |
| µs a row written | 10.2 | 8.5 | 12.2 | 10.0 |
| blocking gets a second | 6,700 to 7,300 | 10,400 to 10,500 | 5,800 to 8,000 | 8,500 to 8,600 |
| µs a blocking get | 47 to 64 | 45 to 50 | 65 to 71 | 50 to 66 |
| µs a prefetched get | 2.9 to 4.3 | 2.9 to 3.7 | 3.3 to 4.4 | 3.3 to 4.5 |

On so busy a machine this shows only that the blocking paths lost nothing. Batches, one at a time from one thread:

| gets in a batch | 12 partitions: a second | µs each | 600 partitions: a second | µs each |
| --- | --- | --- | --- | --- |
| 10 | 32,000 | 19 | 26,000 | 24 |
| 1,000 | 122,000 to 189,000 | 2.5 to 3.6 | 54,000 to 78,000 | 7.7 to 15 |
| 10,000 | 143,000 | 2.5 | 190,000 | 3.4 |

The worst case is a batch that is thin for each partition. With two keys in a `Read`, the cost is that of the request: its protobuf, its
three futures and its hedge. Up to 6% of the batches' requests were hedged at that load.

## Wrong addresses

A wrong authority, TLS on one side only, the status page's port and an unknown host all looked like an outage. Making each final would
let one node with a bad certificate stop every job, although its tasks can move. So such a mistake is final only while no node has ever
answered, and only if every seed shows one. Otherwise the log names it at once, and the client goes on trying. A closed port is always an outage.
