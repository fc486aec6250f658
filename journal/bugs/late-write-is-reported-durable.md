# A late write was reported durable before a claim had copied its files

Found by seed 1020012196 of the simulation. Fixed.

**How it showed.** A manifest was copied back by hand, and a paused primary's flush landed on it. Another paused node was about to delete that flush's files.
No node claimed the partition for 7 s, so nobody [copied them](late-write-and-late-delete.md). Meanwhile the log was compacted up to the flush's offset.

**Cause.** The late writer itself reads the fence and reports nothing. But `tidemark stores` gave the offset of whatever manifest was in the bucket, and so did the simulation.

| option | why not |
| --- | --- |
| Stop the delete. | It has no condition, and may be on its way already. |
| Support no restore by hand. | A bucket at format 1 has no snapshots, so that is its only kind of backup. |
| Change only the simulation, since no *primary* had reported the offset. | An operator can read it from `stores`. |
| Hold back only a write that a claim has overtaken. | The fence's lineage reaches back eight claims, and does not show a primary's own stray write. |
| **Hold back the last write of any manifest that the fence shows to be restored.** | Chosen. Until the next claim, a sound backup is then reported one flush too low, which only keeps more of the log. |

**Cost.** One more GET for each partition that `stores` lists. A `Peek` for snapshots gives no durable offset, and skips it.

**Test.** `a_late_write_is_reported_durable_only_once_a_claim_has_copied_its_files`, and the seed, whose events are the same up to the compaction. The simulation now trims up to what that same function reports, or
what the manifest's writer has told any caller, if that is more. It fails if the function holds anything back where there was no restore.

## A false `Corrupt` beside it

Seed 3001010000111 missed a deleted file, and then found it named by a manifest that had been copied back with it. A read now asks once more for a file that is missing and named.
The test is `a_file_that_is_put_back_with_its_manifest_during_a_read_is_not_corrupt`.
