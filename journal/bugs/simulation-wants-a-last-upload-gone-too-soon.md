# The simulation wanted a former primary's last upload gone sooner than is promised

This is known-52 of c591417b. Found by the eighth check.

**How it showed.** Seed 1000770000385 failed with "an orphan stays". Its history has shifted since.

**Cause.** The promise is 15 minutes, and the oracle's last check gave every orphan 150 s.

**Fix.** That check gives 15 minutes from its landing to a file whose node has gone, and 150 s to all others. The store is unchanged.

**Test.** `the_last_upload_of_a_node_that_exits_leaves_an_idle_partition_within_15_minutes` holds the store to that. No seed is known that needs the oracle's change.

**Cost.** Such a file stays for up to 15 minutes, as before.
