# Packed reads, and one call for a worker's tick

**The decision.** Owners' reads travel in [packed frames](../crates/protocol/frames.md), with handles in place of names. `read_all` sends a tick's reads in one
message to each node. **Together they save 1 to 4% of the CPU in `peak` and 4 to 7% in `spread`.** We had expected over 10%, and the target is half.

## The problem

A fit of runs with fewer workers, fewer tasks and longer ticks put 16 µs on each request in the worker and 11 in the node. That is 7 of a payment's 48 µs.
A request was a protobuf message that named its job and stores. The node looked those up, and boxed a future. The client ran each read through its retry loop and its hedging.

## The format

| question | chosen | why not the other |
| --- | --- | --- |
| Who picks a handle? | The client. It binds one in the frame of its first read. | If the node did, the first read on a connection would take two round trips, and so would the first hedge. |
| What does it stand for? | One partition's name. The incarnation and the floor are in each read. | A handle for a task would not fit Java, whose partitions open one by one. One that held the incarnation could go stale. |
| What does the node keep? | The name, and a weak reference to the replica. | A strong one would let any caller keep replicas from being evicted. |
| When is the token checked? | At each read: one comparison of the job's name. | At the bind, which has no reply to refuse in. |
| Refusals? | A protobuf `Reply` with the read's id. | They are rare, and have a route inside. Both clients decode replies anyway. |
| Do segments ride along? | No. They stay protobuf, on the second connection. | A store sends one a second, and [riding saved half a percent](frames.md#not-kept-segments-that-ride-behind-reads) when it sent ten. |
| Are rows fixed-width? | No. All around them is. | The node's row cache and both clients keep rows in this packing, and copy them whole. |

Both forms become one `ReadRequest` in the node, so a job of 0.1.0 meets the same code. A read that is answered at its first poll allocates nothing
between the socket and the tree, which a test counts. One that waits gets a task as before. We kept that, since a read that its connection polled
would hold its permits for as long as a caller took no replies.

The Rust client's fallback to gRPC is gone. It hid a proxy that cost CPU, and a node too old for frames could not answer packed reads either.

## The client

A read now picks its node, queues itself, and waits for its answer or for the failure detector's next change. Only after a change or a refusal is the future for hedging and retries made.
The detector no longer visits every node when the first read begins. It still sets one timer for each tick, and cancels it: a timer left running would wake an idle worker.

`read_all` polls the tasks' ordinary reads together, so there is one read path. While it starts them, no connection is woken. Without that, a connection on
another thread sends the first read alone. The benchmark's workers have one thread, so their reads shared a message already.

The payments worker has one timer for all tasks, where each task had two. A peer's tasks share it too. `bench shapes` keeps `prefetch_batch`, whose reads are packed as well:
its job writes between its reads, so it cannot take a tick's answers at once. The client's read code is 3% of its workers' samples.

## What each gained

µs a payment, nodes + workers. The three builds ran at once with one seed, with thin LTO, for 20 s at scale 0.04 on tmpfs, with a fifth of the state. `spread` had 4 nodes.
**Other work kept the 32 cores overloaded,** which makes batches larger, so compare only within a row. No answer was wrong.

| | load average | before | packed reads | and one tick with `read_all` | gain |
| --- | --- | --- | --- | --- | --- |
| `peak` | 50 | 25.1 + 24.8 | 24.4 + 24.3 | 25.0 + 23.8 | 1.02 |
| | 65 | 23.8 + 22.8 | 23.2 + 22.0 | 23.1 + 21.5 | 1.04 |
| | 138, all far behind | 23.0 + 18.4 | 22.2 + 18.3 | 22.9 + 18.2 | 1.01 |
| `spread` | 60 | 28.2 + 25.9 | 27.4 + 24.4 | 26.9 + 24.0 | 1.06 |
| | 99 | 26.9 + 22.9 | 25.4 + 21.2 | 25.0 + 21.2 | 1.08 |
| | 140 | 26.0 + 22.8 | 25.4 + 22.3 | 24.8 + 22.0 | 1.04 |

So the format and the shorter path gave 0.9 to 1.4 µs in `peak` and 1.1 to 3.2 in `spread`. The shared tick gave -0.6 to 0.6, and 0.4 to 0.9.

Single pairs differ by as much by chance, so the evidence is that all six rounds agree.

Against `5876ec2e`, measured in the same way, with a profile-guided build of `0d54ab9b`. That also has [the first four changes](first-speed-levers.md), and a first change to the tree's lookups.

| load average 150 to 180 | `5876ec2e` | `0d54ab9b` | gain |
| --- | --- | --- | --- |
| `peak` | 22.1 + 19.9, 23.3 + 22.2, 23.6 + 22.3 | 16.7 + 15.3, 17.5 + 16.5, 18.1 + 16.6 | 1.31, 1.34, 1.32 |
| `spread` | 25.3 + 22.1, 25.9 + 22.4, 28.9 + 25.2 | 18.8 + 16.4, 20.5 + 18.0, 21.4 + 18.5 | 1.35, 1.25, 1.36 |

The full `peak`, a real disk and RocksDB were not run.

## What is left, and the roofline

A profile of the last build at scale 0.15, in µs a payment. The floor is that of a bare prototype with the same messages.

| | worker, `peak` | worker, `spread` | serving, `peak` | serving, `spread` |
| --- | --- | --- | --- | --- |
| the kernel; in serving, about 4 of it is `pread` | 6.7 | 11.8 | 8.9 | 12.3 |
| Tokio and futures | 3.4 | 4.4 | 1.1 | 1.9 |
| frames and streams | 0.8 | 1.1 | 1.2 | 1.5 |
| the read's own steps | 2.0 | 2.2 | 0.4 | 0.4 |
| the cache and the overlay; the tree | 6.1 | 6.9 | 6.7 | 6.8 |
| the job, allocation, copies and all else | 6.8 | 7.6 | 3.2 | 3.4 |
| all | 25.8 | 34.0 | 21.4 | 26.4 |
| the floor | 5.8 | | 6.6 | |

A worker sleeps 465 to 520 times a second, where two for each tick are 500. So no wake-up is left to remove.
No function of the stream or the read takes over 2% of a thread, and no caller of the allocator or of `memmove` over 1.2%.

Two pairs of runs bound what more could be had:

| | as it is | changed |
| --- | --- | --- |
| one task for each worker in place of four, so one request in each message, and a quarter of the files | 20.6 + 17.3 | 17.0 + 16.0 |
| a tick of 8 ms | 20.3 + 20.2 | 18.9 + 16.2 |

So further requests in a message now cost the worker about 1.3 µs a payment. In the node they cost under 3.6, of which the files probably take half.
That is also the most that one `multi_read` for a whole message could save in `peak`. It was not built: in `spread` a message has one read, and tasks would share their limits and failures.

## Not kept: a beat in the node

A serving thread that had been awake in the same millisecond slept until the next, without watching its sockets ([patch](alternatives/README.md#patches)). At scale 0.08 it did 0.99 times
the work for each core, in `peak` and in `spread`. Its timers cost what its messages saved. It would also delay every client that reads one key at a time.

## Not kept: denser hot code

The same profile-guided build was made again with LLVM's `-enable-split-machine-functions` and `-enable-ext-tsp-block-placement`, and the linker's `-z keep-text-section-prefix`.
That put the hot code into 1.3 MB. In 14 pairs it did 0.92 to 1.09 times the work for each core, and 1.01 in the median. A quiet machine may show more.

## Wrong guess

That the cost came with each request, as protobuf, names, tasks and timers. Those went, and most of the cost stayed. In the profile, even a function of a few instructions takes
about 0.5 µs a tick. So the cost probably comes with the first pass through any code after a sleep, and the later requests of a tick were always cheap. This machine has no
counters to prove that. If so, what pays is fewer wake-ups, or less code in each: a worker with blocking sockets and no Tokio, which would be a second read path.
