# `clone` failed at its last step on nodes of c591417b

**Found by** an independent tester (a model), on [the reservation](../a-clone-reserves-its-partitions.md).

**How it showed.** It made the topics and copied all rows, and then said that the snapshot was of another changelog.

**Cause.** Those nodes do not restore over a reserved partition.

**Fix.** A primary tells the newest format that it knows, and `clone` asks each before it makes anything.

**Test.** None in CI, which has no earlier binary. It was run by hand on a node of c591417b.

**Cost.** Upgrade the nodes before this command is used, or use their own.
