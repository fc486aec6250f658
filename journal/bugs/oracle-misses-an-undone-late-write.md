# The simulation takes an undone late write for a manifest that went back

It has no id. Found by the simulation, in seed 2000008000154, which fails at 3e935fd2 too. It is open, and by its trace a fault of the oracle.

**How it shows.** A manifest at offset 609 is copied back, and a late flush to 616 lands on it. The next claim undoes that flush, as it should, and keeps the spare's rows up to 1065. The oracle says "manifest went back".

**Cause, by reading.** `check_lost_files` knows an undone write by its having just the backup's files. In seeds that trim replays, it counts the predecessor's among them, which a claim now takes from the spare.

**Fix.** None was tried. It should compare only the files of the runs.

**Test.** None: any new message changes a seed's story. No seed of the CI has this one.
