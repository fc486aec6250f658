# An idle Rust owner's last commits never reached a mended store if Kafka had been away meanwhile

Found by a tester who tried to break [an earlier fix](last-commit-misses-a-mended-store.md). Fixed.

**How it showed.** While a manifest was corrupt, Kafka was away for 40 s. The manifest was put back and `verify` passed, but the store stayed behind its log. Nothing was logged.

**Cause.** Every 10 s the catch-up had its producer confirm that it was still the owner, and took any error for a newer owner. A producer is of no more use once a call has timed out.

**Fix.** The catch-up retires the producer, which then writes nothing to confirm. It reads the end of the task's partition in the topic of positions, and that can be tried again after any outage.
Each owner writes there before it opens a store. So if the last record is still its own, no newer owner has opened one. One that has only just fenced the log opens the stores afterwards, and wins as before.
If anything else follows, the producer is asked in the old way.

At first the producer was only asked less often: when the store and the log had both just answered a read. An outage that began during that very call still ended the catch-up.

**Test.** `so_it_does_if_the_log_was_away_meanwhile` and `and_if_it_goes_away_just_as_the_owner_asks_whether_it_still_is`. On a real broker, `a_retired_producer_outlasts_an_outage_and_knows_of_a_newer_owner`.

**Cost.** Each attempt asks the log for its extent once more. A task that its job keeps after a newer owner has opened goes on asking until the store answers.
A deposed leader that has yet to hear of its successor can hide a newer owner's record. That owner then gets `Fenced` from its store, and loses nothing.
