# An outage of storage ended a task that took many snapshots

This is promises-3 of c591417b. Found by the review of c591417b.

**How it showed.** After two minutes it failed for good with "it has 1024 snapshots", though it released all but one.

**Cause.** The tail was sent faster than its flushes ended. Snapshots that were not durable, and so could not be released, counted toward the limit.

**Fix.** A primary refuses a snapshot as `BUSY` while 32 are not durable, and at the limit while any is being taken or released. That also bounds an open's wait (lead 5 of the report on the core). We first had `start_snapshot` wait too, but then a task stopped long before its tail was full.

**Test.** `a_task_that_starts_snapshots_faster_than_storage_takes_them_gets_them_all`, `snapshots_that_come_faster_than_their_flushes_are_held_up_and_not_refused_for_good`.

**Cost.** The segments behind such a snapshot wait in the tail.
