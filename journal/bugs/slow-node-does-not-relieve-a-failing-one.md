# Of two nodes one is slow, the other cannot upload, and all tasks block

t5-2 of c591417b. Found by an independent tester (a model).

**How it showed.** The slow node had given all its tasks away. When the other's uploads then failed, it was never judged.

**Cause.** The verdict needs a peer's upload as proof, and a node without tasks makes none. And once all members were in trouble, the planner took them all for fit.

**Fix.** A node makes a trial upload when a peer says that its files fail. The planner excuses slow members first, and failing ones only if none is left even then.

**Test.** `a_slow_node_without_tasks_shows_that_it_can_upload_and_relieves_one_that_cannot`, `a_trial_shows_that_uploads_work_long_after_the_last_commit`.

**Cost.** A field in a probe, and 1 MiB a second from each idle neighbour while a node's uploads fail. A node that fails only at manifests still needs a peer that commits.
