# An idle slot moved 80 s after a restart, because a dropped partition had counted as a task

Found by the simulation, as "idle partitions make requests", while trying to break `collapse-2`. Fixed.

**How it showed.** In one seed of some thousands the cluster did not fall silent in time after its nodes had restarted.

**Cause.** A new primary reported a tombstone as a task until it evicted it, after 45 s of orphan scans. Its slot kept that load
for 30 s more. Only then did the planner see that the nodes were uneven, and the move's claim began another 45 s of scans.

**Fix.** A tombstone is not reported.

**Test.** `dropped_tasks_count_for_nothing_although_their_primary_still_has_them`.

**Cost.** None.
