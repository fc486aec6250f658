# A manifest that is put back loses each snapshot that lacks a file

f16-1 of c591417b. Found by an independent tester (a model). [A fix](late-claim-keeps-rows-whose-files-are-gone.md) caused it.

**How it showed.** A store was dropped, and put back from a copy of the bucket. One file of a snapshot was not back yet at the claim. The snapshot was gone, and `verify` passed.

**Cause.** The claim took a snapshot that lacked a file, and that the spare did not have, for one that a late claim had brought back.

**Fix.** That part is undone. A claim cannot tell the two apart, so it keeps the snapshot.

**Test.** `a_snapshot_that_is_copied_back_waits_for_its_files`

**Cost.** See the other bug.
