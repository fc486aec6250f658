# SIGTERM did nothing for 60 s beside a slow standby

cluster-4 of c591417b. Found by the review of c591417b.

**How it showed.** The stop took 63 s for 3, and then copied the slots.

**Cause.** The reservation accepted a slow standby, and the swap did not.

**Fix.** The swap follows the reservation, in `may_take_over`.

**Test.** `a_restart_does_not_wait_for_a_standby_that_is_slow`.

**Cost.** The tasks run on the slow node until theirs is back.
