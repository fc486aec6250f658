# Jobs with different `tidemark.memory` ran their TaskManager out of memory

flink-16 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** Jobs with 400m, 384m and 256m each passed the check against 400m, and all died.

**Cause.** Each set of settings had a client with its own budget.

**Fix.** Clients can share a budget: see [the decision](../java-direct-memory.md).

**Test.** `jobsThatDifferOnlyInTheirMemoryShareTheLargest`, `aJobThatTheTaskManagerHasNoRoomForSharesAnothersMemoryAndOutlivesIt`.

**Cost.** Jobs on different clusters that have to share also wait for each other's full tails.
