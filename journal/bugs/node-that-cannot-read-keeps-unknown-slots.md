# A node that could not read kept slots that it had not heard of

t11-2. Found by an independent tester (a model).

**How it showed.** A node's GETs began to fail just as it was given standbys. It had `storage_fails`, but renewed its lease. At the next failover it was promoted, and those tasks blocked beside a sound node.

**Cause.** A failing node gave up its lease only if it had slots, by a placement that it could no longer read.

**Fix.** It also gives it up once it has waited for the placement for a lease's length. So such a node does not stay the planner either.

**Test.** `a_node_that_cannot_read_keeps_no_slot_that_it_has_not_heard_of`.

**A wrong first fix** also counted the last read's time, after that read had worked. A node that had just recovered then gave up its new lease and paused, and two fault tests failed in about half of their runs. Now they pass 28 of 28.

**Cost.** None.
