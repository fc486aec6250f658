# An export left its store behind its log

Seen by an independent tester (a model).

**How it showed.** Afterwards `verify` said that the log no longer covered the store, `snapshot create` refused the stopped job, and a second `clone` said that a clone had run.

**Cause.** The exported records looked like commits that the store lacked.

**Fix.** The command ends by [replaying them](restored-store-waits-for-its-idle-owner.md), as `restore --kafka` does. So it does for those of an export that was interrupted, which it first missed (f15-4, found by another tester, a model).

**Test.** `it_logs_only_the_rows_that_have_no_record`, `it_replays_what_an_interrupted_export_has_logged`.

**Cost.** It takes 3 s more, and the replay.
