# A node that restarted at a new address took a dead node's place

cluster-8 of c591417b. Found by the review of c591417b.

**How it showed.** 28 of 42 tasks had no standby a minute later.

**Cause.** It took the first vacant absence, in the order of random ids.

**Fix.** Absences whose slots wait come first, and then the latest.

**Test.** `a_node_that_restarts_at_a_new_address_takes_its_own_place_and_not_a_dead_nodes`.

**Cost.** None.
