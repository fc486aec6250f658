# A backup was made of a store below its log's start

This is backup-27 of c591417b. Found by the review of c591417b.

**How it showed.** After a restore that the log no longer reached, `snapshot create --allow-behind` and `backup` succeeded. That backup could never be opened.

**Cause.** The flag accepted any offset.

**Fix.** It accepts only a store that its log can bring up to date.

**Test.** `a_stopped_task_whose_stores_lack_its_last_commit_is_taken_only_if_that_is_allowed`.

**Cost.** Such a job must be started before its snapshot.
