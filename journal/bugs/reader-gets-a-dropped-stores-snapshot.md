# A reader got a dropped store's snapshot for a new commit

This is core-5 of c591417b. Found by the review of c591417b.

**How it showed.** After `drop --snapshots keep`, a store without a log began anew. A reader that named a new offset got the dropped rows at once.

**Cause.** The new offsets began at 0, below the kept snapshots', and readers compared bare offsets.

**Fix.** An open begins at the highest offset of any snapshot. After a drop it begins above them, and notes that as `ready_at`. Readers get no snapshot below that. An open at a kept snapshot lowers it again for good: our first fix did so only until the next open (f1-4).

**Test.** `external_readers_get_no_snapshot_of_a_dropped_store_unless_it_is_opened_there`.

**Cost.** After a drop, readers wait for the first complete snapshot.
