# An idle Rust owner's last commits never reached a mended store if Kafka had been away meanwhile

Found by a tester who tried to break [an earlier fix](last-commit-misses-a-mended-store.md). Fixed.

**How it showed.** While a manifest was corrupt, Kafka was away for 40 s. The manifest was put back and `verify` passed, but the store stayed behind its log. Nothing was logged.

**Cause.** Every 10 s the catch-up had its producer confirm that it was still the owner, and took any error for a newer owner. A producer is of no more use once a call has timed out.

**Fix.** The producer is asked only when the store and the log have both just answered a read, which can be tried again. If it fails all the same, it is asked again later. That works with the log's stand-in.

**Test.** `so_it_does_if_the_log_was_away_meanwhile` and `and_if_it_goes_away_just_as_the_owner_asks_whether_it_still_is`.

**Cost.** Each attempt asks the log for its extent once more. A task that its job keeps after a newer owner has opened goes on asking until the store answers.

## An outage that begins during that very call

This is known-41 of c591417b. It left Kafka's producer in a transaction, so that no other could begin. Only a new open could get another producer, and that might fence a newer owner.
We had it confirm by a read instead. That [let a zombie in](deposed-leader-lets-a-zombie-in.md), which is worse, and was undone.

**Fix.** The next confirm first commits that transaction, which has only a probe. Once that has expired, the producer is lost all the same: we tried an abort, and the broker refused it as being in an invalid state.
A store that has had no owner since its rebuild is then filled by an import, which needs no producer. On a compacted log that takes a recent checkpoint, as an open does.

**Test.** `a_retired_producer_outlasts_an_outage` and the one after it, `even_if_its_producer_never_works_again`, `an_idle_owner_imports_its_last_commit_only_while_no_delete_can_be_forgotten`.

**What is left.** A restored store cannot show that no newer owner has it. So with a producer that is lost it [waits for its idle owner](restored-store-waits-for-its-idle-owner.md).
