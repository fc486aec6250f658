# While the planner's listings fail, no node can join

t5-4 of c591417b. Found by an independent tester (a model).

**How it showed.** Each node that restarted never got ready, until all tasks ran on the planner alone.

**Cause.** Without a listing the planner reads only the leases that it knows. The watchers saw the new one, but planned only for a lease that was overdue.

**Fix.** A watcher that has seen a live lease wait for two of its lengths plans once, and publishes that plan only if it admits the node.

**Test.** `a_node_joins_while_the_planners_listings_hang`.

**Cost.** None. A node still cannot join if the listings of all three watchers fail, or those of a lone member: it must not admit itself to what may be a copied bucket.
