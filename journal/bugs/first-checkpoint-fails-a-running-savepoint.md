# A job's first checkpoint failed a savepoint that was under way

A lead of an independent tester (a model), from reading, and then shown. Fixed.

**How it showed.** A job registered a state with a new TTL while a savepoint was being written. After its first checkpoint, the savepoint failed: its snapshot had been released.

**Cause.** That checkpoint releases the temporary snapshots of earlier epochs. A new TTL opens the store again, so the subtask's own counted as earlier.

**Fix.** Only epochs before the subtask's first open count.

**Test.** `aSavepointOutlastsAChangeOfTtlAndTheFirstCheckpoint`.

**Cost.** None.
