# A join took no record if the brokers were far away

f3-1, from the fix of streams-2. Found by an independent tester (a model). Fixed.

**How it showed.** With a round trip of 120 ms, and `max.task.idle.ms` or `poll.ms` at 1,000, it gave no result in 60 s.

**Cause.** An input's end was dropped after 500 ms, even unread, and the next was awaited for only 100 ms. So the lag was never known for long enough.

**Fix.** An end now holds until the join's other inputs are polled again, and each answer is read before it is replaced.

**Test.** `aJoinGoesOnThoughEachEndTakesLongToCome`.

**Left open** (f6-5). With a round trip of 300 ms or more, an answer is too old when it comes, and a join with steady input and a quiet table falls behind by 17 to 21 s in 30. To try: keep the awaited end for the records that were buffered before the last poll. `aSlowAnswerStillServesTheRecordsThatItWasAskedFor` is expected to fail.
