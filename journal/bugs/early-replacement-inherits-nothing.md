# A replacement that joined while the old node was stopping did not take its place

cluster-11 of c591417b. Found by the review of c591417b.

**How it showed.** 8 of 12 tasks had no standby a minute later.

**Cause.** A place was matched only as a node joined, and only if it was vacant then.

**Fix.** The place of a node that is stopping counts too.

**Test.** `a_replacement_that_joins_while_the_old_node_is_stopping_takes_its_place`.

**Cost.** A node that is added during a restart takes the restarting one's place a few seconds sooner than it did.
