# A cancel during an outage of storage killed the TaskManager

flink-8 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** With a timeout of 5 minutes, the task outlasted Flink's 3 minutes for a cancel.

**Cause.** A task waited for its opens, so that no retry of one would fence its successor.

**Fix.** A cancel now ends the retries. An open that is on its way names the epoch that it follows, and so cannot fence a later one.

**Test.** `aTaskThatIsCancelledWhileItOpensDoesNotWaitForTheTimeout`, whose storage now stays frozen.

**Cost.** None.
