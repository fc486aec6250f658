# A thread with slow punctuators never took input again

streams-1 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** Wall-clock punctuators that forward took over a second in all, and were due again by then. No record was processed in 60 s, and the job said `RUNNING`.

**Cause.** A punctuator's record made the poll overdue, and an overdue poll paused every partition, though no task had a record.

**Fix.** A poll brings no input only if a task could take a record right now (`TaskHolds.hasForcedPoll`). That is just when Streams would not have polled. A task that waits for another input does not count.

**Test.** `aSlowPunctuatorThatIsAlwaysDueKeepsNoInputOut`.

**Cost.** None.
