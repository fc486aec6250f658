# A Flink checkpoint failed on its own negative size

flink-11 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** After a savepoint and a checkpoint, the job registered a state with a TTL, and restarted.

**Cause.** A change of retention opens the shards again, and their count of bytes began at 0.

**Fix.** `Stores` keeps the earlier shards' bytes.

**Test.** `aStateWithATtlMayBeRegisteredAfterTheFirstCheckpointOfARestore`.

**Cost.** None.
