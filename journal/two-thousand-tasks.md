# Do 2,000 tasks commit 8 million updates a second from real disks?

**The question,** written before any machine was borrowed. [The first run on many machines](full-rate.md) stopped at 5.4 million updates a second on real disks, and its slowest tasks were 30 s behind even on tmpfs.
Since then [families](families.md) have halved the disk reads, and a task that is behind [keeps several reads under way](hot-task.md). Do 48 nodes' disks now carry 2,000 tasks at 8 million, with no task over 1 s behind?
If not, what stops them? And do [bundles](bundles.md), which have run on four nodes at most, carry the same load?

One machine cannot tell: its 32 cores are full at 1.5 million, and it has one disk. The smallest cluster that can is that of the first run.

**A second question,** written after those machines were given back. With bundles the nodes flushed half as much as without, and the stripes got 19,000 listings a second. Twelve nodes on one machine showed neither.
Who lists, and does the loss go away once a member's bundles stay in two stripes?
