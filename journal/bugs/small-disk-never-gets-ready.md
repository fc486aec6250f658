# A restarted node with a small disk never got ready

cluster-3 of c591417b. Found by the review of c591417b.

**How it showed.** `/ready` said 503 for 15 minutes, which stops a rolling restart.

**Cause.** Readiness waited for every move to the node, and a move waits until reads would be as warm there.

**Fix.** Moves count only for `--drain-timeout`. After that the node is ready once it has loaded all that it has room for.

**Test.** `a_node_that_is_back_and_never_gets_warm_has_its_share_after_the_drain_timeout`.

**Cost.** Such a node takes 45 s to get ready. Its moves still wait, and the next node's SIGTERM may take as long.
