# Tasks moved when an outage of spares ended

f19-2. Found by an independent tester (a model).

**How it showed.** All PUTs under `spares/` failed for all nodes for 15 s or more. At the end of 4 of 17 such outages, one node had `uploads_fail` for about 10 s, and its tasks moved.

**Cause.** [The fix of t11-3](node-that-cannot-write-spares-or-list-keeps-its-tasks.md). A node dates its last success by the oldest of a file, a manifest and a spare. So once its spare is written, it tells of a success within the outage, and the node that backs off longest blames itself.

**Fix.** **Open.** None was built. That fix stays: its bug blocked tasks for good, and this one costs one move.

**Test.** `no_flush_is_said_to_have_worked_while_spares_failed`, an expected failure. It shows the wrong date, and not the move.

**Cost.** None.
