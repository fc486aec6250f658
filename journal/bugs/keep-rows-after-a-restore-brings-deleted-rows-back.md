# After a restore, `--keep-rows` brought deleted rows back

This is t3-9 of c591417b. Found by an independent tester (a model).

**How it showed.** A sound store was restored to an old snapshot, on a compacted log that did not cover it. The open stopped, and the command that it named gave up the right rows.

**Cause.** A predecessor was put back only for a trim.

**Fix.** `--keep-rows` first has the primary check the predecessor's files, and put it back if they are sound.

**Test.** `an_operators_word_keeps_the_rows_from_before_a_restore_that_cannot_be_finished`.

**Cost.** The job still stops until that command is run. After a restore it takes an admin's token.
