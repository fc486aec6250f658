# A rebuild failed a reader that waited for an offset

This is t1-3 of c591417b. Found by an independent tester (a model).

**How it showed.** It got the final "never opened, or was dropped".

**Cause.** A reader waited through a restore, but through no drop.

**Fix.** It waits while a replay is to follow. It gets that error only if the replay has not begun when its wait is over.

**Test.** `a_reader_waits_through_a_drop_that_a_replay_follows`.

**Cost.** None.
