# Does the full rate hold on a terabyte, through a death, a lost zone and a rolling restart?

**The question,** written before any machine was borrowed. [The terabyte](a-terabyte.md) has run only at a twentieth of the rate, before bundles, and no rolling restart of it has finished.
[The full rate](full-rate.md) has run on 258 GB, through one death. Do 600 tasks commit 1.5 million updates a second on 1 TB while a node dies, a zone is lost and comes back, and every node is restarted? Is every row right afterwards?
And what do the nodes need for that, which [the sizing page](../docs/sizing.md) so far extrapolates?

One machine cannot tell: a bucket and two replicas take 2.6 TB. Machines have 24 GB of disk each, so the smallest cluster has 96 for nodes, whose disks are then 80% full, and 56 for the bucket. 20 TB does not fit on them.
