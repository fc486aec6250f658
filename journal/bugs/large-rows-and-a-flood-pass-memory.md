# Reads of the largest rows and a flood together take a full node past `--memory`

Found by a tester who was trying to break [the limits on replicas](large-rows-take-a-full-node-past-memory.md). Open.

**How it showed.** One job filled a node of 128 MiB with 1,038 written partitions. Its `read` token then sent eight scans of rows of 8 MiB, reads that wait and unfinished messages, all at once.
The node reached 138 to 140 MiB, and came back by itself. Scans alone took it to 126, and the same attack on a node without the partitions to 109. An honest job beside it got right answers.

**Cause.** Such a node rests at 103 to 111 MiB, which is in its reserve. The flood takes the rest of that, and the scan's overdraft of 24 MiB goes ahead after half a second all the same.
Job and store names of 249 bytes add about 10 MiB that no limit counts.

**Not fixed yet.** Two ways were tried.

- We refused an overdraft that would pass the margin. The node then reached 127 MiB, and 130 with long names. But with those the large rows could not be read at all, even after the flood.
  That is worse: one job's partitions would make another's rows unreadable for good, while the excess is brief and takes an attack. It was undone.
- We stopped at 500 partitions. The node reached 124 MiB, and 135 with long names and a disk cache.

What is left to try is to count names in the limits, and to shed the flood before the overdraft goes ahead.

**Test.** `a_range_of_the_largest_row_stays_within_the_margin_while_a_flood_has_the_reserve`, in `tree/resources/read_memory`, is expected to fail. It fills the ledger by hand.
