# A join took no record if the brokers were far away

f3-1, from the fix of streams-2. Found by an independent tester (a model). Fixed.

**How it showed.** With a round trip of 120 ms, and `max.task.idle.ms` or `poll.ms` at 1,000, it gave no result in 60 s.

**Cause.** An input's end was dropped after 500 ms, even unread, and the next was awaited for only 100 ms. So the lag was never known for long enough.

**Fix.** An end now holds until the join's other inputs are polled again, and each answer is read before it is replaced.

**Test.** `aJoinGoesOnThoughEachEndTakesLongToCome`.

## With steady input, it still fell behind

f6-5, from that fix. Found by an independent tester (a model). Fixed.

**How it showed.** With a round trip of 300 ms, a join with steady input and a quiet table fell behind by 17 to 21 s in 30.

**Cause.** An answer was over 500 ms old when it came, and each poll since had brought a record that needed a newer one.

**Fix.** An end now [goes by offsets](join-misses-a-tables-newest-rows.md), and has no age. An input whose first record has waited for 500 ms is not polled until that record is taken (`InputProgress.stalled`).
To keep the old end for the earlier records alone would not do: Streams takes one lag for its whole buffer.

**Test.** `soItDoesThoughItsInputGetsARecordInEveryPoll`.

**Cost.** Such a join works in batches, each a round trip and a fetch apart.
