# `Task::snapshot` says that nothing changed, though its commit is saved

t5-5 of c591417b. Found by an independent tester (a model).

**How it showed.** The token was revoked while the log committed. The call gave `Denied`, and the next open had the commit. So did a plain commit whose answer was lost.

**Cause.** A task keeps its first failure, and gave that to every call. The sender turned it into `Reopen` only if a snapshot was pending by then.

**Fix.** The two calls also decide that, since only they know how far they have come. The sender's rule stays for the calls that follow.

**Test.** `a_snapshot_whose_commit_is_saved_does_not_say_that_nothing_changed`, `nor_does_a_commit_whose_outcome_is_unknown`.

**Cost.** None.
