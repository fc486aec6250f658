# A join missed a row that had reached its topic under 500 ms before the poll

What the fix of streams-2 left. Found by its author (a model). Fixed.

**How it showed.** With bursts of a stream sent right after their table's rows, and restarts, 319 of 200,000 records met an older row in one run, and 29,987 on RocksDB in one.

**Cause.** The table's end was trusted for 500 ms.

**Fix.** A record waits for an end that was asked for after the record was known to exist: it had been polled, or lay below an earlier end of its own input (`InputEnds`).
The special case for pauses went with the age. A request that has had no answer for 500 ms is repeated.

**Test.** `aJoinFindsARowThatReachedItsTopicJustBeforeTheRecord`, and `InputEndsTest`.

**Cost.** A join that has caught up makes one `ListOffsets` call for each poll that brings it records, and waits for it. A backlog takes two calls in all, where it took two a second.
`max.task.idle.ms=-1` asks for no order, and makes none.
