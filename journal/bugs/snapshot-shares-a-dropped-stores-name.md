# A confirmed snapshot could not be used

**Found by** the review of c591417b, as backup-21 of c591417b.

**How it showed.** A dropped store had kept a snapshot of the same name, so `backup` said "has 2 of its 1 partitions".

**Cause.** Only the partitions that took the snapshot checked its name.

**Fix.** `snapshot create` checks dropped partitions too. It also completes one partition before the rest, so that two commands cannot share a name between them.

**Test.** `a_name_that_a_dropped_store_has_kept_is_refused`, `two_commands_never_share_a_name_between_them`.

**Cost.** Such a name is refused. The command takes one more manifest write.
