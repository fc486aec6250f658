# A Rust task lost its input position when the changelog of a store that it no longer had was deleted

**Later.** What was left is fixed: an open no longer infers a reset, and `tidemark position` answers. See [stop-and-ask](../stop-and-ask.md).

Found by a tester who was trying to break [the fix for a job that starts over](job-that-starts-over-keeps-its-position.md). Fixed, but for [a rollback](#what-is-left).

**How it showed.** A job's only store was replaced by another. The task opened with the new one, had no input, and the old topic was deleted. Its next open gave no position, and no error.

**Cause.** A position ends with the topics that it names, and only a commit named the new ones.

**Fix.** An open writes the position again if the task has a store that it does not name. It does not while any of its changelogs has been made anew: an open in the middle of a reset would tie the old position to that.

**Test.** `a_position_stays_if_a_replaced_stores_changelog_is_deleted_before_the_next_commit`.

**Cost.** One more transaction at a task's first open with a new store. To delete all old changelogs before that open is still to start the job over, and the guide now says so.

## What is left

A tester then rolled such a version back, and deleted its topic before the old one had opened again. A task that had never written a row lost its position, which it kept before this fix.
To the open, that is a job which has deleted all its changelogs to start over with other stores. We kept the fix, since the bug that it ends needs no rollback, and meets tasks that have had state.
To keep naming the earlier topics would leave [a position alive through a reset](removed-store-keeps-the-position-through-a-reset.md) that changes the stores. `a_task_without_rows_keeps_its_position_through_a_rollback` is expected to fail.
