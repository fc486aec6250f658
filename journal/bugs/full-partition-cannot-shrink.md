# A partition that has reached the limit on files can never shrink

Found by a tester who was trying to break [the limit on files](many-files-take-a-node-past-memory.md), which had caused it. Fixed.

**How it showed.** A burst took a window store to the limit. A row that was dated a day later was `BUSY` for good, and so was a segment that deleted every row.

**Cause.** Every segment was refused. But files go only by deletes or by stream time, and both come only in segments.

**Fix.** A segment that may free files has another sixteenth of the limit: one by which a file expires, or of which at least half is deletes. To let every segment trickle in would only have moved the limit.
While a job's writes wait, a compaction starts once it would free a tenth of what it reads. The usual rule waits for more tombstones than that room can take.

**Test.** `a_full_partition_shrinks_as_its_rows_expire` and `a_full_partition_shrinks_once_a_tenth_of_its_rows_are_deleted`, in the node's tests.

**Cost.** A full job's compactions rewrite more. Segments are applied in order, so one that only adds rows still holds up the deletes behind it: a node needs room for a store at its largest.
A job that was loaded with over 13/16 of the limit, after an upgrade or from a larger node, can be read and dropped but not written.
