# One confirmed backup replaced another

**Found by** the review of c591417b, as backup-7 of c591417b.

**How it showed.** Two clusters backed up `pay nightly` to one URL at once. Both succeeded, and only the later backup was left.

**Cause.** The catalog was checked before the copy, and written after it with no condition. Images were too, and were known by their ids, which two clusters may share.

**Fix.** Both change only by compare-and-swap. A catalog may only gain partitions. An image is replaced only by one with the same metadata, which has the store's random id.

**Test.** `no_backup_replaces_another_clusters_of_the_same_name_or_id`.

**Cost.** The backup's bucket needs conditional writes, as a cluster's does. The loser's files stay in it.
