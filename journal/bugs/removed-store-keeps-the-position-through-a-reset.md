# A Rust job that was started over kept its input position if it had once had another store

**Later.** What was left is fixed: an open no longer infers a reset, and `tidemark position` answers. See [stop-and-ask](../stop-and-ask.md).

Found by a tester who was trying to break [the fix for a replaced store](replaced-store-takes-the-position-along.md), which had widened it. Fixed, but [some changes of stores are still misread](#what-is-left).

**How it showed.** A store was removed from a job, or added and rolled back, and its topic was left. After a reset, the tasks that had not committed since started with empty stores and their old position, and with no error.
So they did if a version with a new store tried to open while only some changelogs had been made anew.

**Cause.** A position ended only once every topic that it names was gone. And such an open tied it to the new topics.

**Fix.** It also ends if one of the task's changelogs was made anew, none is the one that it names, and none has a record. An open does not write it again while one has been made anew.

**Test.** `and_if_the_changelog_of_a_store_that_it_once_had_is_left`, and the one after it.

**Cost.** To make one changelog anew counts as the start of a reset, until the task's next commit.

## What is left

A third tester found histories in which a task that commits nothing meanwhile still gets the wrong position, with no error:

- It loses it if a changelog is made anew, and the task then opens with no other that the position names. So it does if a new store takes an earlier one's name, and replaces the rest. After a rollback it has its rows and no position.
  This fix caused most of those. `a_task_keeps_its_position_if_a_new_store_takes_an_earlier_ones_name` is expected to fail.
- It keeps it through a reset if, in the middle of that, it opens with a new store and without the one whose changelog was made anew. `a_job_starts_over_if_it_changes_its_stores_in_the_middle_of_that` is expected to fail.

An open must guess from the topics whether the operator means a reset. Each of three rules has mended some histories and broken rarer ones. We kept this one, since the bug that it ends takes only one removed store.
What was not tried is to write the position again after each open whose stores have accepted it.

