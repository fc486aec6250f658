# A slow or unreachable primary in the Java client

**The problem.** Only the Rust client turned from a slow primary and relayed round an unreachable one. A Streams task kept reading from a primary that
answered probes, however slow its reads were. A worker that could not reach one node saved nothing for that node's tasks, and could not open them.

**The choice.** The Java client has the Rust client's rules and numbers, in `route/ReadTimes` and `route/Relays`. The permits and the pause for hedges of stuck reads are deleted.

## What each gains

Real nodes, a debug build, on 32 cores at a load of 50 to 220. Each worker has proxies of its own (`NodeProxies`), so the nodes see no fault. Every answer was checked.

One thread reads 2,000 keys unevenly, with the cache emptied before each read. Then the proxy delays the primary's reads, but not its probes. Each cell has three runs.
All but the last two rows came before the rules that a hedge is a trial, and that a dropped read counts fourfold.
The builds ran some minutes apart, so compare each with its own healthy figure.

| p99 of a read, ms | healthy | first 5 s | next 5 s | reads at the primary in those 10 s |
| --- | --- | --- | --- | --- |
| 20 ms late, before | 3.9, 1.6, 7.1 | 28, 27, 31 | 26, 27, 39 | all of about 400 |
| 20 ms late, **with `ReadTimes`** | 3.6, 2.3, 2.1 | 4.4, 3.8, 6.4 | 3.0, 1.7, 2.8 | 19 or 20 of about 4,600 |
| 100 ms late, before | 3.8, 3.0, 4.7 | 106, 108, 109 | 107, 116, 115 | all of about 100 |
| 100 ms late, **with `ReadTimes`** | 4.5, 3.1, 2.6 | 4.2, 2.2, 2.7 | 3.2, 2.8, 3.2 | 5 or 6 of about 4,600 |
| 20 ms late, with those two rules too | 7.7, 6.8, 4.3 | 23, 12, 6.5 | 8.5, 5.7, 3.7 | 15 to 33 of about 2,800 |
| 100 ms late, with those two rules too | 8.4, 6.6, 6.0 | 7.8, 4.8, 6.3 | 6.9, 3.4, 5.3 | 4 to 7 of about 2,900 |

The turn takes about 18 reads of 20 ms, or 4 of 100 ms. So a task that misses its cache less than four times a second takes over 5 s to leave a primary that is 20 ms late.
With no fault, all 6,681 reads of one run went to the primary.

| from the fault until a commit is durable | before | **with `Relays`** |
| --- | --- | --- |
| the primary is silent | not within 15 s | 2.5, 2.5, 2.5 s |
| it refuses connections | not within 30 s | 0.1 s or less, three times |
| it is silent, and the nodes are of 0.1.0 | | not within 15 s. The task does not fail, and goes on once the primary answers. |

## Where Java differs from Rust

- **A read that waits is looked at every 5 ms,** on the ticks that it has anyway. So a trial of a primary that is still slow is hedged early.
- **Eight refusals in a row do not count against the standby.** One refused trial used to send reads back to a slow primary for seconds, though a standby is often behind just after a flush.
  With 5 refusals in 200, only 2,791 of 6,000 modelled reads went to it. Now over 5,970 do.
- **The route after a new placement is asked for through the relay.** The Java sender waits for that answer, so a direct request would add 2 s to every segment.

## Options

| option | |
| --- | --- |
| TCP proxies at the advertised addresses | They would slow the nodes' own probes too, and the nodes would move the task. Not built. |
| **proxies that speak the protocol, and rewrite routes** | Chosen. They can delay reads alone, and deliver held requests late. They do not show a connection that hangs in TCP. |
| one script of read times for both languages | Not built. `ReadTimesTest` repeats the Rust cases, so a change to one client's numbers fails no test of the other. |
| relay `DropStore`, and the reads that check a store against its changelog | A `Relay` cannot carry them. Such an open waits for the primary. |

A primary's own `INVALID` looks like an old standby's when it comes through a relay. It is tried again until the timeout, whose error quotes it.

**A wrong guess.** We meant to delete all that knows of a stuck read. But a reader still stops waiting for a prefetch after 500 ms, which is not about the choice of node.
