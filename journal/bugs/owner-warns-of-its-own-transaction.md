# An owner warned of its own transaction

It has no id. Found in the logs of `scripts/kafka-matrix`. Fixed.

**How it showed.** On a slow broker, "No task of ... can start yet" came for tasks that ran.

**Cause.** The owner asked Kafka for the last stable offset, and only then looked whether it had open writes. Its transaction could commit in between.

**Fix.** The warning takes two looks in a row, with no open writes before or after either.

**Test.** `theLogDoesNotTellOfTheOwnersOwnTransaction`. `theLogTellsOfAnotherWriters` has the other side.

**Cost.** None.
