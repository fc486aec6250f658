# A store that was once dropped as corrupt is not missed on an empty cluster

t13-1. Found by an independent tester (a model).

**How it showed.** On a cluster whose placement had version 1,024 or more, a partition with a corrupt manifest and spare was dropped, and its job replayed it. Later its changelog, with `cleanup.policy=delete`, was trimmed, and the job started on an empty cluster before the restore. It did not stop, and counted 1 for 4.

**Cause.** That drop starts the incarnation at the placement's version times 2^38. `LostStore` finds a store in the input offsets only if its incarnation has 48 bits at most. It is the rest of [f17-5](restored-store-is-not-missed-on-an-empty-cluster.md).

**Fix.** **Open.** None was built. To try: give each offset's entry a part that depends only on the changelog's id. To allow more bits would leave fewer to tell changelogs apart.

**Test.** `andIfItHadBeenDroppedAsCorruptInAnOldCluster`, an expected failure.

**Cost.** None.
