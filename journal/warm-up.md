# One plan for what a replica loads

**Decision.** A pure function, `tree/warm/plan`, lists a replica's loads from its role, what is cached of its files and the room there is. One executor carries out the lists of all replicas.

**The problem.** Six entry points decided that: for a standby, a new standby, a move target, a claim, a commit and a compaction's output. Each had its own limit, and none
knew what the others had started. The [fixes to failovers](failover.md#what-went-wrong-on-the-way) had each added one. The old code is the parent of `b1693b0`.

The executor has a lane for each urgency, since one queue by priority would starve the last:

| lane | for | without it |
| --- | --- | --- |
| reads | what a serving replica lacks | After a wipe, [no payment committed again](outage.md). |
| switch | what a standby's next manifest adds | The floor would wait behind whole trees, and pass the standby after 2 s. |
| soon | a move target; filters that are on the disk already | A restarted standby waited for all its filters before it took a manifest. |
| spare | a new standby's files, paced | [1,836 GETs in a second](failover.md#what-went-wrong-on-the-way) with only 60 tasks. |

Those runs are of the old code without its like of that lane. The change was for the structure, and the two designs were not timed side by side. It is about as long as what it replaced.
[takeover](takeover.md) and [large-nodes](large-nodes.md) have the runs since.
