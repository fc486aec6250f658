# A late claim kept rows whose files were gone, in place of the spare's

Found by the simulation, in seed 2000000000021, once other fixes had changed its story.

**How it showed.** A node claimed a manifest that had been copied back, kept the spare's rows in it, and slept before its write. Those files were deleted as the job went on. The same manifest was copied back again, and the write landed on it.

**Cause.** No node can call that write back. But the next claim trusted what it had kept. If the spare was at the same offset, the rows without files stayed, and the spare's were deleted. A released snapshot came back without its files too.

**Fix.** A claim that meets a later spare counts no kept rows that lack a file. It once left out a released snapshot that lacked one too, which [lost snapshots](copied-snapshot-is-dropped-for-a-missing-file.md).
The oracle lets the late write itself name such rows. It excuses no error for them, and the next claim must not name them.

**Test.** `what_a_late_claim_has_kept_gives_way_to_the_spare_once_its_files_are_gone`.

**Cost.** Such a claim can [bring a released snapshot back](released-snapshot-is-back-after-a-manifest-is-copied.md).

**The oracle is looser for it,** by a second reader: a late claim may bring back a released snapshot whose files are gone. If that claim names copies, nothing checks that a spare had those files.
