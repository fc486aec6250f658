# What do many quiet partitions cost a node?

**The decision.** A watch stands for 30 s, and one *lookout* for each node notices a frozen primary. A sample looks only into the replicas that have worked, and 1,000 others in turn.
Together that takes 19% off the nodes' CPU for a slowly written fleet, and 28% off its workers'. The target of 0.6 cores for 40,960 partitions is still far away: flushes are now over half.

Since then [samples follow a list, and a placement reaches only the slots that it changes](a-fleet.md#what-grew-with-the-partitions).

## The problem

Four nodes had 10,240 partitions, each written once in 10 s and never flushed. They took 0.5 cores. By thread, 71% of that was serving and 24% was scans of all replicas.
A partition sent one segment and 3.3 watches in those 10 s. A watch ended after 3 s only so that its owner would notice a primary that is frozen, or has lost its lease. That is a fact about a node, and not about a partition.

## The options for watches

| option | requests of a partition in 10 s | verdict |
| --- | --- | --- |
| As it was | 4.3 | |
| Only a longer wait | 2 | An idle owner would resend its tail 30 s after a freeze, and its external readers would wait as long. |
| Each client polls for the placement's version | 2 | At 0.4 s, which keeps a failover as quick, it costs more than before for a client with under 8 idle partitions. |
| **A longer wait, and a lookout** | **2** | Chosen. It needs no change of the protocol, and works against released nodes. |
| One request that subscribes a connection to all its partitions | 1.2 | Released clients need `Watch`, so nodes would keep both. Not built. |
| No watch for 30 s after a commit | 1 | A named snapshot and a fence would be heard of late. Not built. |

The lookout asks its node for a route every 3 s. If that takes over 0.4 s, or the lease has lapsed, it asks the other nodes every 0.4 s, as each watch did before.
The other watches wait until the client sees a newer placement, and then locate their tasks once. A watch for a flush or a snapshot, with a backlog, or through a relay keeps its 3 s.

**What it costs.** If only the bulk connection dies without a word, an idle owner hears of its floor after 45 s, and not after 18.

## The options for scans

| scan | its part of the CPU above, roughly | change |
| --- | --- | --- |
| the sample of activity, each second | 8% | It still walks the map, and reads one counter of each replica. A list of changed replicas would need a mark at each of a dozen places where a primary changes, and a forgotten one would go stale for ever. |
| the count of pending loads, at each renewal | 4% | Only a drain reads it, so it is counted only while a member drains. |
| the report to the planner, at each renewal | 8% | **None.** It would have to be by slot, and bundles change what a follower is. |
| eviction, every 3 s | 4% | None. |

## Measured

20,480 partitions on four nodes with the default flush age, over 60 s. The three clusters ran at once on a busy machine, once each, as release builds. The first lacks images too, which nodes with disks do not use.

| | the nodes' cores | the workers' cores | after a kill, all are applied; durable |
| --- | --- | --- | --- |
| before | 1.67 | 0.46 | 10.6; 11.2 s |
| fewer scans | 1.55 | 0.47 | not run |
| and standing watches | **1.36** | **0.33** | 11.1; 11.8 s |

What is left is 58% flushes with their requests, 28% segments and watches, and 14% scans and the rest. Memory did not change: 42 kB for a partition's two replicas, where the target is 30.
