# A task that emits on close scanned its whole store after each move

known-47 of c591417b. Found by the review of c591417b. Fixed in part.

**How it showed.** Windows from an import, a rebuild, a clone or 0.1.0 had no entries in [the index](../kafka-time-index.md), until they closed.

**Cause.** A segment needs offsets, so no owner could add those entries by themselves.

**Fix.** A node takes three rows for each offset, and a commit used two. The third is now an earlier row's entry (`TimeIndex.backfill`). Once all are added, the index counts as complete.

**Test.** `anOwnersCommitsAddTheEntriesOfEarlierRows`.

**Cost.** One more scan, of at most a page for each commit.

**After a move** that work started over, so a job that moved often never finished it. The coverage row now has the key that it has come to, and the next owner goes on there.
`theNextOwnerGoesOnWithThem` shows that. The row is longer by that key meanwhile, and c591417b passes over those bytes.

**Left open.** It takes as many writes as the store has such windows. `windowsWithoutAnIndexAreScannedAgainAfterEachMove` is still expected to fail.
To go faster, nodes would have to take segments without offsets, which changes the protocol.
