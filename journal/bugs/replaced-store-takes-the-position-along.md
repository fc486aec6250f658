# A Rust task lost its input position when the changelog of a store that it no longer had was deleted

Found by a tester who was trying to break [the fix for a job that starts over](job-that-starts-over-keeps-its-position.md). Fixed.

**How it showed.** A job's only store was replaced by another. The task opened with the new one, had no input, and the old topic was deleted. Its next open gave no position, and no error.

**Cause.** A position ends with the topics that it names, and only a commit named the new ones.

**Fix.** An open writes the position again if the task has a store that it does not name. It does not while any of its changelogs has been made anew: an open in the middle of a reset would tie the old position to that.

**Test.** `a_position_stays_if_a_replaced_stores_changelog_is_deleted_before_the_next_commit`.

**Cost.** One more transaction at a task's first open with a new store. To delete all old changelogs before that open is still to start the job over, and the guide now says so.
That holds for a rollback too, as a tester found: a task that has never written a row loses its position if the topics of the version that it last opened with are deleted first.
