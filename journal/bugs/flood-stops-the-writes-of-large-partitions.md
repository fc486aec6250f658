# On a small node, a flood stops the writes of other jobs' large partitions
Found by a tester.

**How it showed.** On a node of 128 MiB, an honest job wrote to a partition of 2,000 files. Another token left replies of 8 MiB unread, or sent a flood of health watches, or just read large rows.
The honest job got `BUSY` for nearly all its segments, for as long as that lasted. A partition of 400 files was never refused.

**Cause.** A commit copies its partition's list of files, so a large partition's segments are refused when the ledger has no room for that. Callers' buffers and reads may take all that room.

**Fix.** What connections and reads hold no longer counts against the segment, if without it the node would have room for the copy and for a read of the largest row. They are evicted or held back as memory runs out.
[Such reads also hold less](large-rows-and-a-flood-pass-memory.md) than they did.

**Test.** `a_large_partition_is_written_while_other_callers_buffers_have_the_free_memory`.

**Cost.** None that we measured.

## What was left

A small node that is full of partitions has no room for both. There the segment is still refused during a flood, or the node would pass `--memory`.

Such a node also evicts a connection that sends it a row of 8 MiB, nearly every time, and did so before these fixes. The message and its copies count as over 16 MiB of buffers.
We saw that in a release build, with 1,038 written partitions and no flood.

Those are known-23 and known-40 of c591417b. [Lower limits](../room-on-a-full-node.md) fixed the first. For the second, buffers may always hold 18 MiB, and not 16: `a_node_that_rests_in_its_reserve_takes_the_largest_row`.
