# `position` knew no task that had yet to open

**Found by** the review of c591417b, as lead 5 of its report on operating.

**How it showed.** After the changelogs had grown, `position --task N` said that there is no such task.

**Cause.** It counted the partitions of the topic of positions, which grows only at an open.

**Fix.** The changelogs count too.

**Test.** `a_task_that_is_added_later_has_a_position_of_its_own`.

**Cost.** None.
