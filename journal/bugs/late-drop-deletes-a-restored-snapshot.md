# A late copy of `drop --snapshots delete` deleted a snapshot that was restored since

Found by the review of c591417b, as a lead.

**How it showed.** The drop's request came a second time, after `restore --from` had added the snapshot again. The snapshot was gone.

**Cause.** The request names an incarnation and a generation. To add a snapshot to a tombstone changes neither.

**Fix.** A drop that releases all snapshots raises the tombstone's incarnation.

**Test.** `a_late_copy_of_a_drop_of_all_snapshots_spares_one_that_was_restored_since`.

**Cost.** None.
