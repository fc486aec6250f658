# A node that woke from a pause denied a good token

t1-7 of c591417b. Found by an independent tester (a model).

**How it showed.** A token was added to the keyring while the node was paused. The worker's open ended in `Denied`.

**Cause.** The node served the waiting connections before it had polled its keyring twice.

**Fix.** A new connection waits for the reload, if the keyring was last confirmed over a second ago.

**Test.** `a_node_that_wakes_knows_a_token_that_was_added_during_its_pause`.

**Cost.** While the keyring's file system hangs, each new connection waits a second.
