# A node that lost one of its buckets kept its tasks

Found by a tester of the core. Fixed: first for striped storage, and later for [a node that fails only some kinds of request](#what-is-left).

**How it showed.** With `--storage A,B`, one node lost its link to the bucket that did not hold its lease. 90 s later it was still the primary of all its tasks, although two healthy nodes stood by.
None of them flushed, and an open by another worker ended in `Retry`. Nothing was lost.

**Cause.** Only a lease that is not renewed takes a node's slots away, and a lease is one object, in one bucket.

**Fix.** With several buckets, each node writes an empty object to every one of them, as often as it renews its lease (`stripe_heartbeat`). While one has taken none for 0.6 leases, the node does not renew.
To lose one bucket is then to lose all storage: the node is revoked, and does not join again until every bucket takes its writes. Heartbeats can only withhold a renewal or [a revocation](outage-of-one-bucket-revokes-healthy-nodes.md), so safety does not depend on them.

- They run beside the renewals. A write before each renewal would double its latency, and leases would lapse on slow storage where they now run.
- Up to four rounds overlap. With one at a time, a bucket that took 2.8 s for a write made each round late for a moment, and no dead node was taken over, as a second tester found: `not_even_if_each_takes_most_of_a_lease`.
- They go by the cluster's shortest lease. A planner with a much longer one noticed a failed bucket only after it had revoked the others, as that tester found too: `not_even_if_the_planner_has_a_much_longer_lease`.
  So do their retries, or writes that hang would hide a death, as a third tester found: `nor_if_many_hang_and_the_planner_has_a_much_longer_lease`.
  That at first cut each attempt short too, so that one lease of 2 s stopped all nodes on slow storage, as a fourth found: `a_member_whose_lease_is_too_short_for_a_heartbeat_stops_no_other`. No tester has tried this last change.
- Each goes to one of 1,024 names, at random. One name for all would pass the providers' limits on writes to one object, and a name for each member would need deleting.
- The node could report its trouble in its lease, and have the planner move its slots. But a move needs the node to read the placement, which may be in the bucket that it has lost.

**Test.** `a_node_that_loses_one_bucket_has_no_task_until_that_is_back`. `heartbeats_lapse_no_lease_on_storage_that_is_slow_or_flaky` and `nor_do_they_hide_a_death` guard against harm.

**Cost.** With one bucket, none: no request and no timer. With several:

- Each node sends one more PUT to each bucket every quarter of a lease, so one a second by default. Each bucket keeps up to 1,024 empty objects under `cluster/heartbeats/`, which may be deleted at any time.
- While one bucket is down for all, or takes most of a lease for a write, every lease lapses, so all segments and external readers wait. Nodes whose lease was in another bucket used to go on until their memory was full.
- The takeover comes up to 0.6 leases later than after the loss of all storage. A node that starts, or wakes from a pause of that length, writes its lease one round trip later.
- A planner of an earlier build knows of no heartbeats. During an upgrade, it may revoke upgraded nodes while one bucket refuses everybody's writes.

## What is left

**Later** this was mended too: [a node asks its peers](../half-working-nodes.md), and the test passes.

A node whose small writes succeed keeps its tasks, whatever becomes of its other requests. The tester showed that on one bucket, with a node whose PUTs of files fail, and one whose GETs fail.
SIGTERM moves the first one's tasks. The second cannot read the placement, so it must be killed. `a_node_that_can_write_but_not_read_loses_its_tasks` is expected to fail.

One fix was built, and dropped: a node did not renew while it had not read the placement for five leases. We ran three nodes for 180 s in virtual time, with five seeds for each fault.

| GETs that fail | as it is | with that fix |
| --- | --- | --- |
| all of one node's | it keeps its tasks | the others take them over |
| all of every node's | every lease runs | every lease lapses, and no task can write for 158 s |
| 95% of every node's, at random | every lease runs | in one run a healthy node was revoked, and tasks stalled for 10 s |

So it made an outage of all writes from one of reads, and moved tasks to colder nodes just when storage throttled. A node cannot tell alone whether the fault is its own, and it takes a read to learn how the others fare.

A safe fix must have the planner compare the nodes' reports, and take slots from a node that cannot learn of it. But a lease that is still renewed cannot be revoked at once, since its node may write until it ends.
The planner would have to stop the renewals, wait the lease out, and only then move the slots. That is a new state of a lease, on which safety would depend and which earlier builds do not know. It was not built.
