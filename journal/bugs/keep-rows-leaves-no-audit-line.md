# `rebuild --keep-rows` left no line in the audit log

Found by an independent tester (a model), as t11-9. Fixed.

**How it showed.** On a compacted changelog that had had an owner, the command fenced that owner and waived the check for forgotten deletes, and no node logged it. And a drop's line did not say that it took the snapshots along.

**Cause.** Its open has the same proof as a job's, and those are no acts.

**Fix.** An open that renews the store's id, as only that command's does, is the act `keep-rows`. A drop's detail says `with its snapshots`.

**Test.** `an_open_that_keeps_rows_is_an_act`, and the end of `an_operators_delete_of_a_snapshot_without_a_log_has_a_line_and_a_jobs_release_has_none`.

**Cost.** None. The replay of `restore` or `export` is still logged as `upgrade`: a node gets the same request from all three.
