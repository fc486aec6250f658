# After its late write had landed on a restored manifest, a primary made another

Found by the simulation while trying to break `admitted-1`. Fixed.

**How it showed.** A primary slept with a manifest write unsent and its next flush uploaded. A later primary deleted that flush's
file as an orphan. After a restore the first write won, and the second named the file. A claim can undo only one write.

**Cause.** A commit that wins showed the primary that it still was one. It read the fence only when it had to write it.

**Fix.** After a commit that has taken 2 s, a primary reads the fence, and steps down if that has a later generation.

**Test.** `a_primary_whose_late_write_has_landed_on_a_restored_manifest_makes_no_other`.

**Cost.** One more GET for each such commit.
