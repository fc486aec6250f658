# No node could found a cluster on very many manifests

**Found by** the review of c591417b, as lead 4 of its report on operating.

**How it showed.** By reading. A bucket of an earlier format has lost its placement, and has tens of thousands of manifests. No node ever starts.

**Cause.** To learn whether there is any, a node listed them all. Each attempt timed out, and the next began again.

**Fix.** It stops at the first.

**Test.** `a_cluster_is_founded_on_more_manifests_than_one_attempt_can_list`.

**Cost.** None.
