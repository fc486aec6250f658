# A manifest that is copied back by hand loses the rows that the log has lost

This is known-3 of c591417b. Found by the eleventh check. **Open.**

**How it shows.** The log is trimmed to an offset that was read before an operator copies an older manifest back. The open stops with `Corrupt`, and the later files are deleted as orphans.

**Cause.** The copy destroys the only list of those files.

**What was tried.** [Every call that gives an offset reads the manifest](../restored-manifest.md), which leaves the offsets that were read earlier. Nothing more was built.
A claim could keep the replaced rows as a predecessor, but only a node that still runs knows them. A second copy of each list of files, as [for snapshots](corrupt-manifest-loses-its-snapshots.md), would close both.
`tidemark restore` does keep the later rows.

**Test.** `a_manifest_that_is_copied_back_by_hand_costs_no_row_that_the_log_has_lost` is expected to fail.
