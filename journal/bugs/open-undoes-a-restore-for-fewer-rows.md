# An open undid a restore for a store that lacked the backup's rows

f7-2 of c591417b. Found by an independent tester (a model).

**How it showed.** A Streams job had come up on an empty cluster. It was restored, and its log then trimmed past the backup. The next open gave the restored rows up, and the job counted 1 of 101.

**Cause.** `give_up_replay` put back any predecessor. Its `log_start` could not tell, since [a rebuild raises that too](rebuilt-store-is-not-put-back.md).

**Fix.** A store knows from which offset on it is whole, and a drop whose log covers it passes that on, as `covered_from`. The open stops if the predecessor is whole only from further up. Neither has all rows then, so `rebuild --keep-rows` chooses.
And such a job [no longer starts](drop-before-a-restore-lets-a-job-start-empty.md).

**Test.** `an_open_does_not_undo_a_restore_for_rows_that_began_further_up_the_log`, `an_operator_chooses_between_a_restored_store_and_one_that_began_further_up_the_log`.

**Cost.** A store that an earlier release rebuilt from a trimmed log needs `--keep-rows` in that case too.
