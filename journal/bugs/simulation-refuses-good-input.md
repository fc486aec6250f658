# The simulation failed with "good input refused"

This is known-56 of c591417b. Found by the twelfth check.

**How it showed.** Seed 1204043745 wrote a timestamp 599 ms ahead of its worker's clock.

**Cause.** That worker's wall clock began 13 s after 1970, so stream time overtook it. The client was right to refuse.

**Fix.** Simulated wall clocks begin a day later. The workload and the oracle are as they were.

**Test.** The seed is in `seeds_that_once_failed_pass`.

**Cost.** None.
