# A manifest that was put back before one of its files lost all later rows and snapshots

This is t11-8, the other half of [f16-1](copied-snapshot-is-dropped-for-a-missing-file.md). Found by an independent tester (a model).

**How it showed.** An operator missed one old file, and put it back once `verify` had named it. By then the claim had left out all later states that needed it, and their own files were deleted.

**Cause.** A claim keeps nothing of the spare that lacks a file, since a copy is also the way past a later file that is lost.

**Fix.** A file that the copy names too counts as present: it must come back anyway. For any other, the node now logs a warning.

**Test.** `but_a_file_that_the_copy_needs_too_may_be_put_back_after_it`

**Cost.** None.
