# A rebalance during full tails ended a stream thread

streams-4 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** Before Streams 4.4: "You can only check the position for partitions assigned to this consumer".

**Cause.** After each poll we called Streams' `commitNeeded()` on each held task, also on one that the poll had closed. That asks the consumer.

**Fix.** `WriteLimiter.review` reads the task's flag instead.

**Test.** `aHeldTaskThatARebalanceClosesEndsNoThread`.

**Cost.** None.
