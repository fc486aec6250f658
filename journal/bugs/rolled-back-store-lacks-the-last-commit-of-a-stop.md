# A rolled-back store lacked the last commit of a stop

f13-1, from [the fix of known-8](abort-erases-a-store-whose-loss-is-accepted.md). Found by an independent tester (a model). Fixed.

**How it showed.** A task had no input, its punctuator counted to 70, and its `close` threw. After the restart its logged store had 70, and those with logging off had 55.

**Cause.** At a stop, and before a revival, a task with no offset in the commit was taken for one that had failed, and got no snapshot. Its writes committed all the same, and no offset told the two states apart.

**Fix.** A stop commits every running task or none, so each gets its snapshot. Before a revival the commit does not tell an idle task from a failed one, so at first both lost their stores.
But Streams closes the failed one before its next poll. So both get a snapshot, which counts only from that poll on.

**Test.** `aCloseThatThrowsCostsNothingOfTheStopsLastCommit`. For a revival, `aTaskWithNoInputKeepsWhatItCommitsBeforeAnotherIsRevived` and `butOneThatIsItselfRevivedGetsNoPartOfThat`.

**Cost.** None beside c591417b.
