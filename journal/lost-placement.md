# How is a lost placement replaced, without two primaries?

**The problem.** If `cluster/placement` was corrupt, the repair was to stop every node, delete `cluster/`
and start them again. That is an outage of reads for one small object, and one forgotten node breaks it.
It also starts the placement's version over, which clients and salvaged manifests take to rise.
**Later** clients stopped [comparing the versions of two clusters](cluster-id.md).

**Options.**

1. The planner writes back the last placement that it saw. But the lost one may have been newer, and
   a member may have acted on it. Then two members hold one slot.
2. The nodes run the procedure below by themselves. It is safe, but it deals every task anew and so cools
   every cache, on no more evidence than one bad read. Running nodes do well without the object until one
   of them dies, so there is time to call someone. And whatever corrupted it may not have finished.
3. **A command**, `tidemark reset-placement`, with a finding and an alert that name it.

The command revokes every lease by compare-and-swap. Then it writes a placement that gives all slots to a
member that does not exist, with the longest lease that it saw. The nodes join anew, and wait that lease out
as they would for any death. So the wait is counted by the code, and with the margins for drift, that every
takeover has.

The test resets 24 clusters with one member frozen, one cut off, and one that can renew its lease but not
read the placement. It fails with "two writers" if the revoking is left out, and if the wait is.

**A wrong guess.** The first version leapt 1,024 versions past the highest in any lease. If the leases are
lost too, nothing in the bucket knows how high versions had got, and running nodes ignore a placement
that is older than theirs: the cluster would be safe, and stuck. Such nodes now say that the placement is
lost, and their next leases carry their version. The command looks again after one lease, and repeats.
