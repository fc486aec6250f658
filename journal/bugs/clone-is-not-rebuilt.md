# `rebuild` refused a damaged clone whose changelog had every row

**Found by** an independent tester (a model), as t3-11 of c591417b.

**How it showed.** After a lost file it said that the log no longer covered the store.

**Cause.** Only a log that starts at 0 covers a store that cannot be read, and a clone's two marks are trimmed.

**Fix.** Each row that `clone` logs names its topic's id. A log that starts at 2, in a topic with such a row, counts as untrimmed.

**Test.** `a_clone_that_has_lost_a_file_is_rebuilt`.

**Cost.** A header of 36 bytes on each of those rows. `rebuild` still refuses for an earlier release's clone, or once log compaction has replaced them all. A drop before it then loses nothing.
