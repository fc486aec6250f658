# An idle Rust owner's last commits never reached a mended store if Kafka had been away meanwhile

Found by a tester who tried to break [an earlier fix](last-commit-misses-a-mended-store.md). Fixed.

**How it showed.** While a manifest was corrupt, Kafka was away for 40 s. The manifest was put back and `verify` passed, but the store stayed behind its log. Nothing was logged.

**Cause.** Every 10 s the catch-up had its producer confirm that it was still the owner, and took any error for a newer owner. A producer is of no more use once a call has timed out.

**Fix.** The producer is asked only when the store and the log have both just answered a read, which can be tried again. If it fails all the same, as when an outage begins during that very
call, a warning names the partition. Only a new open could get another producer, and that might fence a newer owner.

**Test.** `so_it_does_if_the_log_was_away_meanwhile`.

**Cost.** Each attempt asks the log for its extent once more. A task that its job keeps after a newer owner has opened goes on asking until the store answers.
