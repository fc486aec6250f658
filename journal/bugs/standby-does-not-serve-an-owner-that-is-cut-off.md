# A standby did not serve an owner that was cut off from its primary

This is cluster-1 and cluster-2 of c591417b. Found by the review of c591417b.

**How it showed.** An idle task's reads failed for as long as the cut lasted. On a cold standby each read took 3 s.

**Cause.** The standby had to guess the cut from one read's retries, forgot it after a second, and ignored it if it was behind.

**Fix.** A read has the flag `is_cut_off`, which both clients set while they relay. A refusal while the primary is suspect has them check their reach.

**Test.** `a_standby_that_has_restarted_serves_the_owner_of_an_idle_task`, `a_cold_standby_holds_up_only_the_first_read`, `anOwnerThatOnlyReadsFindsOutThatItIsCutOffAndSaysSo`.

**Cost.** An older node closes a connection that sends the flag, so nodes must be upgraded before jobs, as the manual says.
