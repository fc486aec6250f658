# The simulation took an undone late write for a manifest that went back

It has no id. Found by the simulation, in seed 2000008000154, which fails at 3e935fd2 too. Seeds 2000077000138 and 4000077000049, of at least 800 fresh ones, failed alike. A fault of the oracle. Fixed.

**How it showed.** A manifest at offset 609 is copied back, and a late flush to 616 lands on it. The next claim undoes that flush, as it should, and keeps the spare's rows up to 1065. The oracle said "manifest went back".

**Cause.** `check_lost_files` knows an undone write by its having just the backup's files. In seeds that trim replays, it counted the predecessor's among them, which a claim takes from the spare.

**Fix.** It compares the files of the runs, as sets. The offset must still be the backup's, and the generation must still rise.
To leave out only the predecessor's own files mends the first seed and not the others, since a predecessor may name the runs' files again.

**Test.** The three seeds are in `seeds_that_once_failed_pass`. Any new message changes a seed's story, so they guard this only until then.

**Cost.** The order of the files is no longer compared here. The audit of durable rows, which a wrong order would change, is as it was.
