# The simulation took a mended snapshot for a changed one

It has no id. Found by the simulation, in seed 4000007000000 at 3e935fd2.

**How it showed.** "snapshot changed". A fault had corrupted a snapshot's file, and a restore from a backup put a sound copy in its place, under a new name.

**Cause.** The oracle was wrong. The promise is of a snapshot's rows, and it compared the names of its files.

**Fix.** A file may be replaced only if a fault has damaged it, and the snapshot's rows are then compared with the log. Any other change is still a violation.

**Test.** That seed, while it has this story.

**Cost.** None.
