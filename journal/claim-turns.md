# Claims take turns

**Decision.** A node runs as many claims at once as it may send GETs in a second, and jobs take turns. A claim is given up only if no other has succeeded for 20 s either.

**The problem.** One node opened only 308 of 10,240 partitions in 150 s. A claim queues for the GETs of its manifest and fence, and then again for its spare's. With N claims at once none ends before 2N GETs have gone.
Past about 7,000 that is more than the timeout, so each was dropped half done, and its owner asked again.

| option | against it |
| --- | --- |
| A longer timeout | All claims still end together, at the very end. One job's queue of GETs overflows at 5,000. |
| 320 at once, first come first served, each timed from its turn | A claim may wait 2 s for its files, so 320 cannot keep the GETs busy. A small job waits behind a large one, and in an outage nothing bounds that wait. |
| Let a claim go on after its request has timed out | It needs a task of its own, which may outlive its replica. |
| **A second's GETs at once, with turns among jobs** | |

These ran once each, unoptimized, on three cores of a busy machine, with storage that takes 20 to 200 ms. Times are until half, 90% and all. Each takeover ran beside its rival.

| | `30b3ca48` | with turns | the GETs alone |
| --- | --- | --- | --- |
| one node opens 10,240 | 533 in 200 s | 17, 29, **32 s** | 31 s |
| one node opens 15,360 | | 25, 43, 47 s | 46 s |
| it is killed and starts again, until they are durable | | 32, 52, 55 s | 46 s |
| three nodes take 1,280 over, until they are durable | 8.0, 8.9, 9.4 s | 8.0, 8.5, 9.2 s | |
| one node takes 3,840 over | 19.2, 20.3, 20.5 s | 12.0, 17.6, 18.5 s | 12 s, after the lease |
| two nodes open 7,680 | 10.6, 12.2, 13.0 s | 8.6, 13.5, **14.3 s** | 12 s |

A node still claims at most 333 partitions a second at the default rate of GETs. [Bundles](bundles.md) remove that.
