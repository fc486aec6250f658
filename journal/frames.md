# Plain frames beside gRPC

**Decided.** The Rust client and the nodes call each other in length-prefixed frames on TCP. That gives 5 to 7% more
payments a core-second, and 11% or more where tasks are spread over 12 nodes. gRPC stays on the same port, for Java, health checks and simple clients,
and as the fallback to an older node. [protocol.md](../docs/internals/protocol.md#frames) has the format. Segments do not ride
with reads: [that gained too little](#not-kept-segments-that-ride-behind-reads).

**The problem.** In `peak` a worker sends one message of about four small reads every 4 ms, and sleeps in between. So
the transport always runs with cold caches, and costs what it touches. With gRPC a message passes through further tasks,
HTTP/2's stream table, its flow control and its locks, on each side. In a profile the crates `h2`, `hyper` and `tonic` alone were 5%
of a worker and 3.5% of a node, without the scheduling and the allocations that they cause.

## The options

One binary with a switch, both sides of a pair at once on the same 16 cores, 30 s each, `peak` at scale 0.05 unless a
row says otherwise. Microseconds a payment, as nodes + workers. Other work kept the machine busy, so only figures in one row compare, and latency shows nothing.

| | gRPC | frames | more payments a core-second |
| --- | --- | --- | --- |
| tmpfs | 38.3 + 36.3 | 36.7 + 33.4 | 6.4% |
| | 32.5 + 29.6 | 30.5 + 27.6 | 6.7% |
| | 31.7 + 28.7 | 29.9 + 26.7 | 6.8% |
| tmpfs, `--secure` | 33.2 + 29.1 | 32.1 + 27.1 | 5.2% |
| | 35.8 + 31.5 | 33.4 + 29.5 | 7.0% |
| a real disk, scale 0.03 | 58.5 + 31.4 | 55.1 + 29.1 | 6.8% |
| `spread`, where neither held over 79% of the rate | 59.0 + 35.6 | 53.2 + 31.9 | 11% |
| | 67.7 + 43.6 | 57.9 + 38.1 | 16% |

With far more runnable threads than cores, nine more pairs ranged from a loss of 9% to a gain of 14%, with a median gain
of 6%. Two of them had four nodes and tasks not placed by primary, and gained 11% and 3%.

## How it is built

- **One task on each side.** It reads, decodes, answers, encodes and writes. All calls that are made before it runs leave in one write.
- **A payload is copied out of the read buffer.** Slices of a shared buffer would save the copy, but a small request that
  waits would then keep 64 KiB in memory that nobody counts.
- **Heartbeats, not pings.** A node that has stopped reading, because its replies are not taken, could not answer a ping.
- **TCP is the only flow control**, so the kernel holds what HTTP/2's windows kept out. A socket takes at most 128 KiB
  unsent (`TCP_NOTSENT_LOWAT`), and what waits unread is counted toward the connection's buffers every 2 s.
- **The client waits for the node's hello.** That costs a new connection one round trip, and makes the fallback safe: no
  request has left. Tried against `e916ed7`, with TLS and without.
- **The first byte tells the transports apart**, under TLS too. ALPN would have been a second way to do the same.

The tests of tokens, TLS and hostile callers run on both transports. The fuzzer's target `frame` compares the decoder with a
model, however the bytes are cut, and `frame-socket` sends mutated frames to a node. They passed 1,000,000 and 100,000 inputs.

## The rest of a call

A call took two B-tree entries, a channel and a boxed timer. Now it takes a slot in a table, and each stream has one timer.
That was not measured by itself; the table above has it on both sides.

Left as they were, by their share of a profile on a real disk: the lookup of a connection by address (0.2% of a worker),
`Router` and `Nodes` (0.4%), and the task, charges and channel of a request that waits (about 1% of a node). A request that waits
must go on while its caller takes no replies, so it cannot simply be polled by its stream.

A worker whose tasks run in `block_on`, as the benchmark's do, makes one more `epoll_wait` with no timeout after each reply.
Tokio does that before it polls the main future, and the client cannot prevent it.

## Not kept: segments that ride behind reads

A commit's segments have a write, a wakeup of the node and a wakeup of the worker to themselves: about one in seven of a
worker's messages. With [the patch](alternatives/riding-segments.patch), up to 128 KiB of them wait at most 6 ms for the next
reads to their primary, and follow those in the same write. The node answers the reads first.

It removes the wakeups: workers slept 4 to 5% less often. Three pairs with a first version gained 1.9, 2.0 and 0.4%. Nine more on an
overloaded machine ranged from a loss of 4% to a gain of 11%. So it was switched on and off every 0.7 s within one run, 65 times, on that
overloaded machine. The change in microseconds a payment, with its standard error:

| | serving threads | workers | of |
| --- | --- | --- | --- |
| tmpfs | -0.22 ± 0.18 | -0.18 ± 0.19 | 56 |
| tmpfs | 0.00 ± 0.19 | -0.14 ± 0.20 | 57 |
| tmpfs, four nodes, not placed by primary | -0.04 ± 0.12 | -0.12 ± 0.14 | 61 |
| a real disk | -0.19 ± 0.44 | -0.20 ± 0.29 | 78 |

Half a percent does not pay for a second queue and timer, external readers that see a commit 6 ms later, and reads that share a
socket with segments. A wakeup costs more on an idle machine, where this was not measured.

A task that keeps committing sends no `Watch`, so those cost `peak` nothing.

## What failed, and wrong guesses

- **A write buffer that grew by doubling.** A reply of 8 MiB was copied, and counted as 16. A node of 128 MiB evicted its
  reader 50 to 70 times in one test. That is probably why it once took 175 MiB. Now it grows once, exactly, and that test sees no eviction.
- **That frames would save much of the kernel's time.** gRPC made one read and one write for a message too. The kernel is
  16% of a worker with either, and about half of that is going to sleep and waking.
