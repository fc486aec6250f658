# `clone` refused to finish or mend its own clone

**Found by** the review of c591417b, as backup-22 and backup-26 of c591417b.

**How it showed.** It did so if the store's first partition was empty, or another partition had been restored from a backup.

**Cause.** It read one record of one partition, and knew stores by their last restore.

**Fix.** It knows its work by a reservation, by `origin`, or by a mark in any partition. See [the design](../a-clone-reserves-its-partitions.md).

**Test.** `a_clone_is_known_though_its_first_partition_is_empty`, `a_clone_is_mended_though_another_partition_was_restored`.

**Cost.** None.
