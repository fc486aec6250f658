# A second rebuild lost rows to a trim that was under way

This is f1-2 of c591417b. Found by an independent tester (a model).

**How it showed.** A rebuild was killed, `stores` gave its durable offset, and the trim to there landed after the next rebuild's drop.

**Cause.** That drop gives up the replayed rows and keeps the damaged store, so those rows backed no trim.

**Fix.** While a replay is unfinished, `stores`, `inspect` and `describe` give no offset beyond its start.

**Test.** `the_log_may_be_trimmed_no_further_until_a_replay_has_ended`.

**Cost.** After a rebuild's drop or a restore, logs are not trimmed until the replay has ended, and those calls do not show its progress. `status` does.

The limit is now in `inspect_durable`, which the simulation calls too. Without it, seed 2000000000002 fails with "offset to trim to is too high".
