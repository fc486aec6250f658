# `verify` passed with a corrupt spare, and left it so

Found by an independent tester (a model), as a lead of f10.

**How it showed.** An idle partition's spare was damaged. `verify` passed, and a corrupt manifest would then have lost the partition.

**Cause.** Only a write of the manifest wrote the spare, and nothing checked it.

**Fix.** `verify` has the primary read it, and write it again unless it is sound and up to date.

**Test.** `verify_mends_a_spare`.

**Cost.** One GET for each partition.
