# Frames, held commits and the filter in the Java client

**The problem.** The Java client spoke gRPC, sent every commit by itself, and asked a node about every new id. The Rust client did none of these.
The figures are µs of CPU a payment, taken as in [java-off-heap](java-off-heap.md), for three turns each.

## Frames

| option | against it |
| --- | --- |
| Packed reads inside gRPC | It keeps HTTP/2, and 16 MB of libraries with native code. |
| Netty alone | It has pools of direct memory of its own, which the check at the start would have to guess. |
| A selector and `SSLEngine` | A state machine for TLS that we would have to write. |
| **Blocking sockets of the JDK, with a thread that reads and one that writes** | Four threads for each node in use. Hundreds of nodes were not tried. |

Only the last was built. The instance took 66.6, 59.9 and 68.6 against 74.6, 65.2 and 78.2 with gRPC, and the nodes 34.8, 27.8 and 33.5 against 41.8, 27.9 and 33.4. The jar went from 19 MB to 3.5.

- **The kernel's send buffer is bounded.** Left to itself it took five cancelled segments of 1 MiB for a node that read nothing. That limits a connection to about 1 MiB for each round trip, or less by `net.core.wmem_max`.
- **The first heartbeat is an empty line of HTTP.** A status page otherwise waits for the rest of the request, and its port would look like a silent node.
- **There is no fallback for older nodes,** so they are upgraded first.

## Held commits

They work as in [Rust](fewer-segments.md). With them the instance took 60.3, 64.4 and 69.4, and without 73.5, 74.0 and 59.1. That shows nothing: at this rate a commit has tens of kilobytes already.
The gain to expect is for many tasks that each write little, which was not timed.

## The filter

It works as in [Rust](owner-filter.md). But a Streams job keeps its ids in a window store, where each is a prefix with one row, and such files have no filter of keys. So a partition may also load its files' filters of prefixes.

| build | instance | nodes | reads of ids that waited | µs waited for ids |
| --- | --- | --- | --- | --- |
| no filter | 68.2, 60.9, 56.0 | 27.4, 25.4, 25.5 | 33 | 5 |
| a filter whose answers are not cached | 88.0, 73.2, 67.7 | 27.5, 27.9, 25.5 | 9,025 | 27 |
| no filter, in a second run | 60.6, 64.8, 71.1 | 27.2, 31.1, 32.4 | 32 | 9.5 |
| **an absent prefix is cached** | 60.3, 64.4, 69.4 | 28.0, 32.4, 27.4 | 32 | 1.4 |

I guessed that not caching would spare the cache. But an id that is repeated within a poll is absent at the prefetch, passes the filter once it is written, and then waits for a node.

So in this job the filter saves waiting, and no CPU that could be measured: a batched lookup of an absent id was cheap already. It matters where nothing prefetches, since each new id then costs a round trip.
