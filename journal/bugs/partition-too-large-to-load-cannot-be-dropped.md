# A partition that its node has no room to load cannot be dropped

Found by a tester who was trying to break [the limit on files](many-files-take-a-node-past-memory.md), which had caused it. Fixed.

**How it showed.** `c677d2f` wrote 12,000 files on a node of 128 MiB. After the upgrade they did not fit, and `tidemark drop` never ended.

**Cause.** A drop first describes the partition and claims it, and both load it.

**Fix.** If there is no room, the node describes the stored manifest to a caller that is about to drop it. The drop's claim then replaces that manifest with a tombstone, and its files are deleted as orphans.
The drop must still name the incarnation and the generation. That is the fence's if it is higher, so a late copy of the request does not drop a backup that has been restored.

**Test.** `a_partition_that_is_too_large_to_load_is_dropped_and_no_late_copy_drops_its_backup`, in the node's tests.

**Cost.** `Description` has a new field, `is_unloaded`. With an earlier node the drop waits as before. An earlier command takes such a description for a full one, but the node refuses all that it then asks for, except a final drop.
The manifest is still decoded once, as for a `Peek`. A drop for a replay keeps the files, so it needs room for them.
