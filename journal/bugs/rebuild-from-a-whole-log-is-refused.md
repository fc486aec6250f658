# A rebuild of an empty store was refused as corrupt, though its log was whole

Found by the simulation, in seed 8102195. Fixed.

**How it showed.** An empty manifest was restored, and a late write landed on it. The claim undid that write and set it aside. `rebuild` then failed with "a backup of it is set aside",
although the log had every record from offset 0 on. No row was lost.

**Cause.** The fix of [another bug](empty-store-gives-up-a-backup-that-is-set-aside.md). Only a drop that notes a replay keeps a manifest that is set aside, and the drop of an empty store noted none.
So that fix refused every such drop.

**Fix.** While a manifest is set aside, the drop of an empty store notes a replay too, of the log's first record. The check of coverage refuses it only if the log is trimmed.
If a trim comes after the drop, the store cannot be opened, and the manifest stays set aside. `verify` restores it, even if the store is still dropped.

**Test.** `the_empty_version_is_rebuilt_from_a_log_that_is_whole`, `the_backup_outlasts_that_rebuild_if_the_log_is_trimmed_after_its_drop`.

**Cost.** A description has a new field, `has_set_aside`. An earlier client does not read it, so on a trimmed log its drop is undone, and not refused.
