# One job that reaches the limit on files stops the writes of other jobs

Found by a tester who was trying to break [the limit on files](many-files-take-a-node-past-memory.md), which had caused it. Fixed.

**How it showed.** One job had 98.6% of a node's files. Another, of 120 partitions with one row each, got `BUSY` for every segment. Beside six more jobs of 170 files, a new job could not write its first row.

**Cause.** All jobs stopped at the same total. Only a small allowance was beside that, and seven jobs used it up.

**Fix.** A job may have six sevenths of what the others leave of seven eighths of the limit. So one alone stops at three quarters, as before, and the largest job is the first to stop.
Segments that [may free files](full-partition-cannot-shrink.md) take no job beyond 13/16, whatever they really do.

**Test.** `a_job_that_has_all_the_files_it_may_leaves_room_for_one_of_many_partitions` in the node's tests, and `a_job_that_takes_all_it_can_leaves_room_for_others_whatever_its_segments_claim` in the tree's.

**Cost.** Several jobs together write up to a sixth more files than before, which leaves less room for the flushes that are under way. No job gives files back: one that comes late has what is left, or moves to another node.
