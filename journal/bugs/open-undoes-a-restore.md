# The next open undid a restore

This is backup-14 of c591417b. Found by the review of c591417b.

**How it showed.** A Streams owner dropped the restored store to replay a trimmed changelog that covered it. The open then put the corrupt store back.

**Cause.** The drop kept the restore's replay, which began at offset 0, so the trim seemed to have overtaken it.

**Fix.** A restored store is whole, so a checked drop moves the replay's start to the log's, if that is not above the store's offset.

**Test.** `a_restored_store_that_its_trimmed_log_covers_is_replayed_and_not_put_back`.

**Cost.** None.
