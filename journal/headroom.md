# A steady cluster moves nothing

**Decision.** A node says in its lease whether it has *headroom*: over 30 s it has used under a third of its cores, and nine in ten of its reads took it under 4 ms.
In a steady cluster the planner takes no load from such a node. Joins, deaths, recoveries, full disks and short GETs are handled as before.

## The problem

With no fault, 48 nodes claimed 69 partitions in two minutes of the peak, while they were 63% idle ([full-rate](full-rate.md)). That run's logs were not kept, so we had two guesses:
nodes were found slow, since their hosts took up to 45% of their CPU; or the planner evened out load. 69 partitions are 23 tasks, which is also about what two nodes hold.

We ran the same shape on one machine: 24 nodes in three zones, 300 tasks of which the busiest has ten times the mean, and 8,000 payments a second.

| | before | after |
| --- | --- | --- |
| tasks that got another node | 8, all from second 98 to 110 of 340 | **0** in 240 s |
| nodes in trouble | none | |
| the heaviest node, over the mean | 150%, and then 119% | 150% |
| a node's CPU, of the four cores that all shared | about 1% | about 1% |

Each is one run, of the same seed. 8 of 300 is 16 of 600, against the 23 that were seen. So the cause is the second guess: tasks are placed by hash, their loads differ tenfold, and
[two minutes later](lasting-load.md) the planner corrects that, once. All eight moves were swaps of roles. We cannot rule out that slow nodes added to it on the separate machines.

A swap copies nothing, but it is not free. The new primary's row cache is empty. And the task's worker was chosen for its old primary, so it now sends one more message a tick, across zones.
No task gains anything while the heavy node is far from busy.

## The options

| option | verdict |
| --- | --- |
| Leave it, and have the benchmark warm up for longer | It hides the moves, and every new job still pays for them. |
| Balance at once when a job starts | Its first minutes are a replay or a backfill, whose loads say little. That is why the two minutes are there. |
| A wider tolerance | 150% would have to pass, and on a busy cluster that is a third of its capacity. |
| A least load, in reads a second | The lease does not say what a node can do, and that differs with its cores, its disk and its rows. |
| Move only once reads miss their 10 ms | Too late, and noisy: a host's stalls alone can put 1% of the reads over that. |
| **Move only off a node that is short of headroom (chosen)** | The samples of the imbalance are kept all along, so the moves begin as soon as the lease changes. |

In the planner's model, with 48 nodes and 600 tasks, nothing moves in five minutes. Once the heaviest node loses its headroom, it is within 115% of the mean after 20 s.

**What it costs.** A cluster that is nearly idle stays uneven. When its load jumps, the heavy node needs up to 30 s to notice, and then the swaps come while it is busy.
The two limits were chosen by reasoning, and not swept: a third of the cores leaves room for a lost zone on top of twice the load, and 4 ms is several disk reads.

**What nearly went wrong.** A node that recovers from a trouble gets its tasks back through this very balancing, from nodes that have headroom. So the rule rests until that is over.

The simulation's nodes know no CPU time, so they never have headroom, and its tests of balance see the planner as it was.
