# A Rust job that was started over kept its input position if it had once had another store

Found by a tester who was trying to break [the fix for a replaced store](replaced-store-takes-the-position-along.md), which had widened it. Fixed.

**How it showed.** A store was removed from a job, or added and rolled back, and its topic was left. After a reset, the tasks that had not committed since started with empty stores and their old position, and with no error.
So they did if a version with a new store tried to open while only some changelogs had been made anew.

**Cause.** A position ended only once every topic that it names was gone. And such an open tied it to the new topics.

**Fix.** It also ends if one of the task's changelogs was made anew, none is the one that it names, and none has a record. An open does not write it again while one has been made anew.

**Test.** `and_if_the_changelog_of_a_store_that_it_once_had_is_left`, and the one after it.

**Cost.** None.
