# A restore during a rebuild deleted the rebuilt rows

This is t1-1 of c591417b. Found by an independent tester (a model).

**How it showed.** A rebuild was killed, the log was trimmed to its durable offset, and an older backup was restored. The next open put the damaged store back.

**Cause.** A manifest keeps one earlier state, and that stays the predecessor, though it is usually what is being mended.

**Fix.** A restore below the offset of an unfinished replay checks the predecessor's files too, and refuses if it is damaged or has no rows.

**Test.** `the_rows_of_an_unfinished_rebuild_are_given_up_only_for_a_sound_predecessor`.

**Cost.** The replay must be finished first, or the store dropped.
