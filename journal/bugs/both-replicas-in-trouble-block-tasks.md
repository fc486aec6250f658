# Tasks blocked on a node whose uploads failed, since their standby was in trouble too

cluster-6 of c591417b. Found by the review of c591417b.

**How it showed.** Five nodes, one slow and one without uploads. The tasks that the two shared never committed again.

**Cause.** The only way off a failing member was a swap with a sound standby.

**Fix.** `may_take_over` lets any strictly better standby have the slot. If there is none, it goes to another member.

**Test.** `a_node_whose_uploads_fail_loses_its_tasks_although_their_standby_is_in_trouble`.

**Cost.** Such a move is cold, or ends on a slow node.
