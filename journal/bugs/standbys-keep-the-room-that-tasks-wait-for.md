# Tasks waited for memory while other nodes kept standbys in theirs

cluster-9 of c591417b. Found by the review of c591417b.

**How it showed.** Three nodes of 128 MiB had 1,040, 660 and 660 primaries, and 59 tasks never opened.

**Cause.** A node that had refused a standby counted as full for primaries too.

**Fix.** A lease says whether its standbys can give way. Refused slots and returns go by that, and the target of a move evicts standbys as a primary does. An older node's lease counts as before.

**Test.** `a_slot_that_lacks_memory_goes_to_a_full_member_only_if_its_standbys_can_give_way`.

**Cost.** Those standbys are lost.
