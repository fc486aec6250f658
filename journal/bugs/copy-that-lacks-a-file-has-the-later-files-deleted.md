# A copied manifest that lacks a file has the later files of its rows deleted

f16-2 of c591417b. Found by an independent tester (a model).

**How it showed.** The copy was from between a flush and the next compaction, and one of its files was gone. The scan for orphans then deleted the compaction's files, the only copy of trimmed rows.

**Cause.** A claim kept the spare's rows only if their offset was higher than the copy's.

**Fix.** If the offsets are the same and only the spare has all its files, the claim takes the spare's rows, with the snapshots of both.
The first fix did so for a store that had been dropped and replayed from a trimmed log too, and so lost the copy's rows. A reviewer (a model) saw that. Now it must be the same incarnation, with no file known to be corrupt.

**Test.** `a_copy_from_before_a_compaction_gives_way_to_the_later_files_if_it_lacks_one`, and `but_not_to_those_of_a_store_that_was_dropped_and_replayed_since`

**Cost.** One more listing in such a claim.
