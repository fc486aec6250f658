# A deposed leader stopped a job, which said that its changelog had lost records

known-30 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** An open got an old end for over 10 s.

**Cause.** It asked again and again through one admin client. That keeps its connection to the deposed leader, which names itself as the leader.

**Fix.** Between its attempts the open has the clients replaced (`Changelogs.forgetLeaders`). Each new one starts from any of the brokers.

**Test.** The case `sent` of `aTaskThatOnlyReadsWaitsForTheRowsThatItsLastOwnerHasCommitted`. It fakes the old answers. A real leader was also cut off from its controller, and named as the only bootstrap server. Of 8 starts, 3 died before the fix, 4 waited and 1 ran. After it none died, but all were still waiting after 45 s.

**Cost.** None.

**Left open.** If every new client gets the old end for 10 s, the job still stops, with nothing lost. That cannot be told from a real loss.
