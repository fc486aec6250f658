# One failure detector for reads

**Decision.** A client judges nodes, and not reads. One task counts each node's silence while reads wait for it, and a read only listens for a change of
verdict. Its timer is cancelled when no read waits. [The protocol](../docs/internals/protocol.md#which-node-the-owner-reads-from) has the five rules, which both clients follow.

**The problem.** Each read armed a timer of its own, and had up to seven mechanisms behind it, each added to correct the last: a probe, a hedge on silence, a
delay that doubled, a hedge of slow reads, permits for those, a watch for the primary's return, and a timeout on the second node. The Java client had only some of them.

## What each rule is for

| without | what happened |
| --- | --- |
| any turn to the standby | A kill paused tasks [for 6.3 s](failover.md#without-the-defences). With the detector the slowest read of that second takes 13 to 25 ms, and 16 to 17 at a freeze: `failover` at scales 0.1 and 0.15. |
| the probe | A miss takes 20 to 200 ms, so [each would be hedged](tail.md) and cost a second GET. This was never built. |
| the doubling | When all nodes were busy, [20,000 reads a second](failover.md#what-went-wrong-on-the-way) went to a second node, and the job never caught up. |
| the hedge of stuck reads | A node that answers probes but has lost object storage holds its reads until they time out, after 5 s. Only a test shows that. |
| the pause after one is lost | Hedges [doubled the load](overloaded-disk.md) on an overloaded disk. |

**Later** the last two gave way to [a comparison of read times](half-working-nodes.md#the-client), in the Rust client.

The timeout now doubles three times and not four, since 160 ms would break the limit of 100 for a pause.

## A healthy cluster pays no wake-up

The first form ticked once more after the last read was answered. A worker reads in bursts of about a millisecond, so that timer nearly always went off while its thread
slept. Now the last answer cancels it. Both builds ran at once on the same 8 cores of a busy machine:

| `peak --scale 0.03 --seconds 25 --warm-up 8 --cache-on-tmpfs` | the workers' µs a payment, three runs |
| --- | --- |
| the timer goes off | 21.0, 20.7, 21.3 |
| **it is cancelled** | 20.2, 19.7, 21.2 |

What is left is one timer set and dropped for each burst. A test counts the timers that go off. In the Java client the thread that waits for a read does the ticks, so it never had this cost. **Later** [one timer](java-core.md#reads-as-futures) took that over.

**A wrong guess.** We suspected probes too. But one is sent only after 5 ms of silence, and on a quiet machine under one round trip in a thousand takes that long.
