# An open undoes a restore for a store that lacks the backup's rows

f7-2 of c591417b. Found by an independent tester (a model).

**How it showed.** A Streams job had come up on an empty cluster. It was restored, and its log then trimmed past the backup. The next open gave the restored rows up, and the job counted 1 of 101.

**Cause.** `give_up_replay` puts back any predecessor.

**Fix.** **Open.** None was built. The check of `log_start` that `undo_restore` has would also refuse [a sound predecessor](rebuilt-store-is-not-put-back.md), whose later rows would then be out of reach. Both need the metadata to say whether a replay's log covered the store.

**Test.** `an_open_does_not_undo_a_restore_for_rows_that_began_further_up_the_log`, an expected failure.

**Cost.** None yet.
