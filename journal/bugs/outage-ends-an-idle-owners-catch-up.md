# An idle Rust owner's last commits never reached a mended store if Kafka had been away meanwhile

Found by a tester who tried to break [an earlier fix](last-commit-misses-a-mended-store.md). Fixed, but open on Kafka if the outage begins during one call.

**How it showed.** While a manifest was corrupt, Kafka was away for 40 s. The manifest was put back and `verify` passed, but the store stayed behind its log. Nothing was logged.

**Cause.** Every 10 s the catch-up had its producer confirm that it was still the owner, and took any error for a newer owner. A producer is of no more use once a call has timed out.

**Fix.** The producer is asked only when the store and the log have both just answered a read, which can be tried again. If it fails all the same, it is asked again later. That works with the log's stand-in.

**Test.** `so_it_does_if_the_log_was_away_meanwhile` and `and_if_it_goes_away_just_as_the_owner_asks_whether_it_still_is`.

**Cost.** Each attempt asks the log for its extent once more. A task that its job keeps after a newer owner has opened goes on asking until the store answers.

## What is left

Kafka's producer does not recover from an outage that begins during that very call. Only a new open could get another, and that might fence a newer owner. The commits then wait for the next open.
We had it confirm by a read instead. That [let a zombie in](deposed-leader-lets-a-zombie-in.md), which is worse, and was undone. `a_retired_producer_outlasts_an_outage` is expected to fail.
