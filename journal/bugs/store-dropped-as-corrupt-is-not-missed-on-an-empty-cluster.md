# A store that was once dropped as corrupt was not missed on an empty cluster

t13-1. Found by an independent tester (a model). Fixed.

**How it showed.** On a cluster whose placement had version 1,024 or more, a partition with a corrupt manifest and spare was dropped, and its job replayed it. Later its changelog, with `cleanup.policy=delete`, was trimmed, and the job started on an empty cluster before the restore. It did not stop, and counted 1 for 4. One `reset-placement` adds 1,024 versions.

**Cause.** That drop starts the incarnation at the placement's version times 2^38. `LostStore` found a store in the input offsets only if its incarnation had 48 bits at most. It is the rest of [f17-5](restored-store-is-not-missed-on-an-empty-cluster.md).

**Fix.** A store whose incarnation has over 32 bits gets one more entry in its input offsets, whose key depends only on the changelog's id. Offsets that 30b3ca48 has committed lack it, until the job's next commit.

| not chosen | why |
| --- | --- |
| Allow more bits | Fewer are left to tell changelogs apart. |
| Test bits in the middle, which such an incarnation leaves zero | They count a node's drops and the store's opens, so none is sure to be zero. |
| That entry for every store | A task with over 45 stores would lose the room for its other entries. |

**Test.** `andIfItHadBeenDroppedAsCorruptInAnOldCluster`, which was an expected failure. It now gives the store that incarnation, where it had changed the changelog's id.

**Cost.** 16 bytes of each input offset's metadata, for a store that was restored or dropped as corrupt.
