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

With turns, that node opened all 10,240 in **32.1 s**, and no claim began twice. Its GETs alone take 30.7 s.

A node still claims at most 333 partitions a second at the default rate of GETs. [Bundles](bundles.md) remove that.
