# An outage of one bucket cost healthy nodes their membership

Found by a tester of the core. Fixed.

**How it showed.** With `--storage A,B`, one bucket refused every node's writes for 12 s. Afterwards one or two of five nodes had been revoked, and their tasks had moved. They joined again, and nothing was lost.

**Cause.** The planner counts no silence while its own lease cannot be written. If that was in the good bucket, it found the leases in the other overdue, and its revocations raced their renewals once the bucket was back.

**Fix.** Nor does it count silence while [its heartbeat to any bucket](node-that-loses-one-bucket-keeps-its-tasks.md) is late. That it then stops renewing is not enough: its own lease looks late only after the others are overdue.
To give up a revocation that storage refuses would not do either, since one that hangs may land later.

**Test.** `an_outage_of_one_bucket_revokes_nobody_and_moves_nothing`.

**Cost.** That of the heartbeats. A node that dies while a bucket refuses writes is taken over only once that is back, as in any outage.
