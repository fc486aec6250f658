# After an outage of storage, a join missed rows that were in its table's topic seconds earlier

streams-2 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** Storage was away for 18 s, and the tails filled. 4,990 to 13,052 payments were then committed with no card.

**Cause.** The consumer's lag goes by the last fetch that it has come to. After a pause it hands out one partition's whole fetch first, and still says 0 for the other. Any slow stretch does the same, as a read that waits for a failover.

**Fix.** A task with several inputs and a buffered record is told a lag of 0 only by an end that was asked for at most 500 ms before the other inputs were polled (`InputProgress.lag`, `InputEnds`). The rule does not ask why the thread was away. After a pause of our own, however short, only an end from after it counts.

**Test.** `afterAPauseATaskTakesItsInputsInTheOrderOfTheirTimestamps`.

**Cost.** A thread that joins makes up to two `ListOffsets` calls a second and one after each pause, and waits for each, for at most 500 ms. Such a task now waits while the leader of one of its inputs is away. An admin client that may not describe the input gets a warning, and the old behaviour.

**Later.** That still passed a row which was under 500 ms old. [The rule that replaced it](join-misses-a-tables-newest-rows.md) has no such limit.
