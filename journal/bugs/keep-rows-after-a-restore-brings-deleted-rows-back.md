# After a restore, `--keep-rows` brought deleted rows back

This is t3-9 of c591417b. Found by an independent tester (a model).

**How it showed.** A sound store was restored to an old snapshot, on a compacted log that did not cover it. The open stopped, and the command that it named gave up the right rows.

**Cause.** A predecessor was put back only for a trim.

**Fix.** A Rust owner that can neither resume nor replay, and `--keep-rows`, first have the primary check the predecessor's files, and put it back if they are sound. Our first fix took any such predecessor. An independent tester (a model) showed one that had been replayed from a trimmed log, and lacked the backup's rows (f4-1). So it must begin no further up the log than the snapshot.

**Test.** `an_operators_word_keeps_the_rows_from_before_a_restore_that_cannot_be_finished`, `so_does_an_open_by_itself`, `a_restore_is_not_undone_for_rows_that_began_further_up_the_log`.

**Cost.** That takes an admin's token. A Streams job, or one without such a token, still stops until the command is run.
