# Finishing a message's disk reads in place

**The decision.** Not kept. With a limit that makes it safe it saved under half a microsecond a payment, and without the limit no more.
[The patch](alternatives/README.md#patches) is whole, and has its tests. One fix came of it: a cache on FUSE is read by the thread pool.

## The problem

A request that needs the disk gets a task, three timers and two channels. A first experiment had the serving thread submit a message's reads and
wait for them in the kernel, and saved 2.2 to 4.5 µs a payment on 8 quiet cores. But it waited with no limit, so a hung disk would have held every
connection of that thread.

## What was built

- The stream polls a message's reads with a waker that does nothing. A timeout that sees this waker sets no timer, since another poll is sure to follow.
- It then waits for the thread's ring, wave after wave, for 1 ms in all. What is left gets tasks, as before, and the ring's task finishes its reads.
- **A limit for each message is not enough.** A disk that takes 0.9 ms never reaches it, and would cap a thread at 1,100 messages a second. So a token
  bucket lets a thread block for a quarter of its time. After a timeout it does not block for 100 ms, nor ever while earlier reads are in flight.
- Reads go straight into the ring, with no channel to its task.

## What it gained

Measured as in [runs-at-once](runs-at-once.md#how-it-was-measured), and on top of it, at scale 0.02. For each payment, in the quietest runs, at a load average of 60:

| | µs | tasks | waves | wake-ups | round trip p50, p99 in ms |
| --- | --- | --- | --- | --- | --- |
| `peak`, with tasks | 35.9 | 0.210 | 0.089 | 0.19 | 1.01, 2.5 |
| in place, with all limits | 36.2 | 0.062 | 0.088 | 0.20 | 1.01, 2.4 |
| in place, with no token bucket or pause | 36.1 | 0.010 | 0.088 | 0.20 | 1.03, 2.9 |
| `spread` on 4 nodes, with tasks | 53.9 | 0.210 | 0.208 | 0.47 | 0.81, 3.1 |
| in place, with all limits | 53.7 | 0.038 | 0.211 | 0.48 | 0.80, 2.8 |
| in place, with no token bucket or pause | 53.9 | 0.008 | 0.212 | 0.48 | 0.80, 2.8 |

Seven other runs with all limits saved from -0.4 to 1.6 µs, and 0.3 in the median. Two of them used ext4 on a loop device in memory. A wait took 340 to 750 µs
on average, and on the busiest disk only an eighth to a fifth of the waves were waited for.

These gained nothing either: waiting in the ring's task, once for all of a thread's connections; not counting the wait as the thread's load; and
finishing in place without runs-at-once. Pushing straight into the ring took the nodes from 48.5 to 47.8 µs in one pair of runs, which proves nothing.

## Wrong guess

That tasks and timers were the cost. The tasks went, and the CPU stayed. A thread sleeps once for each wave, whether in `epoll` or in the ring, so the
wake-ups stayed too. In a profile half of a serving thread's time is the kernel's, and switching and waking alone take a seventh.

Why the first experiment gained more is not known. Its machine was quiet, and its ring was not watched by `epoll` and deferred its completions. Try
the patch again on idle cores with a local NVMe disk, where a wave takes 100 µs and the CPU's caches stay warm across it.

## FUSE

FUSE does a direct read inside `io_uring_enter`, whatever the ring asks. With its daemon stopped, a serving thread was stuck in `fuse_direct_io`, and the node
stopped answering. A folder on FUSE now uses the thread pool. In the same trial only the pool's and the writer's threads waited, as on a hung ext4, and
every row was right. No test holds this, since mounting needs root.
