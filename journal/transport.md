# One stream for each node, not one gRPC call for each read

**The problem.** At peak, 600 tasks each read a few payments' state every few milliseconds: over
100,000 reads a second, each tiny. Whatever a call costs is paid that often, on both sides.

**Options.**

1. A unary gRPC call for each read. Simplest for other languages. Each call opens an HTTP/2 stream,
   sends headers and trailers, and costs a task on the server.
2. One bidirectional gRPC stream that carries batches of requests, matched to replies by id.
3. Our own framing on TCP. Every client must implement it, and TLS, health checks and proxies stop
   being free. Not built then: [it was later](frames.md), beside gRPC.

CPU for an empty call, both sides together on one thread, three runs on a busy machine
(`cargo run --release -p tidemark-rpc --example call_cost`):

| calls at once | unary | stream |
| --- | --- | --- |
| 1 | 42.0, 26.1, 25.5 µs | 14.3, 12.3, 13.3 µs |
| 4 | 24.0, 17.4, 16.9 µs | 5.3, 3.6, 3.6 µs |

Both sides share a thread there, so the figures leave out the cost of waking another process.

**Chosen.** The stream, with the unary call kept for simple clients. Calls that are waiting when the
transport is ready go in one message, so batching needs no timer and adds no delay. The node polls
each request once in place, and spawns a task only for one that has to wait. Segments use a second
connection, so that a read never queues behind a megabyte.

The stream is also the seam for the simulation, which replaces what lies below it and runs all that
lies above.

## Replies that leave together

A worker's reads come in one message. From memory they are answered in one too, but from a disk each
left when it was ready, and woke the worker again. Now the reads of one message wait for each other,
for a millisecond at most, which the timer rounds up to two. Any other reply, or another message, ends the wait.

In four pairs on a real disk that saved the workers 8% each time, and the whole 2 to 9%. The median read took 0.0 to
0.1 ms longer. A read that shares its message with one that goes to object storage pays the whole wait.
