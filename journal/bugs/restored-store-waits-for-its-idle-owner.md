# A restored store stays at its snapshot while its owner is idle

This is known-42 of c591417b. Found by the review of c591417b, among the manual's warnings. **Open.**

**How it shows.** External readers get the snapshot's rows, or wait, until the task is next used.

**Cause.** An owner with no tail makes no request, so nothing tells it that it is fenced, and nodes never read the log.

**What was tried.** No fix was built. To poll would cost every idle task. The command could replay the log itself, but an import is refused once a store has had an owner.

**Test.** `a_restored_store_catches_up_though_its_owner_is_idle` is expected to fail.
