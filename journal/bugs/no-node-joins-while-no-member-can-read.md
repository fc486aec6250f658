# No node could join while no member could read storage

t11-1. Found by an independent tester (a model).

**How it showed.** The only member's GETs and listings failed, and its PUTs worked. A sound node that started was never admitted, and all tasks blocked.

**Cause.** The member kept its lease, so it stayed the planner, but it could not plan. Only members were witnesses, so it never had `storage_fails`. A node that was never admitted probes nobody, since it may be on a copy of the bucket.

**Fix.** A lease says when its node has waited for the placement for a lease's length. A node that is kept waiting probes such members, and its word proves that storage works, as a member's does. They give up their leases, and it founds the cluster anew.
Not chosen: to have a lone member that cannot read give up by itself. That would stop warm tasks in an outage, for no gain.

**Test.** `a_node_joins_although_no_member_can_read`.

**Cost.** A field in the lease, which older nodes ignore. A node on a copy whose leases keep being synced can now probe an original member that cannot read, which then gives up its lease.
