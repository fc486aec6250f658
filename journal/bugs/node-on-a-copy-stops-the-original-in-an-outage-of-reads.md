# A node on a synced copy stopped the original's tasks in an outage of reads

f19-1. Found by an independent tester (a model).

**How it showed.** A node waited on a copy whose `cluster/` kept being synced. Then all GETs failed for all the original's nodes, while their PUTs worked. They gave up their leases, and their warm tasks made no commit until reads worked again.

**Cause.** [The fix of t11-1](no-node-joins-while-no-member-can-read.md). The waiting node probes members that cannot read, and they take its word about another bucket as proof.

**Fix.** **Open.** None was built. That fix stays, since its bug needs only one faulty node and a restart, and this one needs an outage of reads beside a running node on a live copy.
To try: the member can still write, so a conditional PUT could show whether the applicant's lease is in its own bucket.

**Test.** `a_node_on_a_synced_copy_stops_no_original_in_an_outage_of_reads`, an expected failure.

**Cost.** None.
