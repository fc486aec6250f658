# The replay of a store with over half of the files that a node allows never ends

Found by a tester who was trying to break [the limit on files](many-files-take-a-node-past-memory.md), which had caused it. Fixed.

**How it showed.** A store of 5,000 files on a node of 128 MiB was dropped for a replay. That stopped at 3,250, also after a restart, and readers got `BEHIND`.

**Cause.** The predecessor's files counted in full beside the new ones. Only the end of the replay releases them, and the limit kept it from ending.

**Fix.** A manifest counts for its open files or for those that it only keeps, whichever is more. Kept files are never opened, so they take little memory. But they keep their room, so no other job takes it from the replay,
or from a predecessor that is put back. A replay's segments have the further room of [those that free files](full-partition-cannot-shrink.md). The same holds for a manifest that is set aside.

**Test.** `a_replay_of_a_full_partition_ends_although_the_node_restarts`, in the node's tests. `ranges_of_the_largest_rows_are_right_and_within_memory_on_a_node_that_is_full_of_files` replays on a real process.

**Cost.** The shorter of the two lists is not counted. A replay that needs many more files than its predecessor had is held to the limit as any writer is.
