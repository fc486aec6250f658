# On Streams 3.9.0 a rebalance committed output without its input offsets

Lead 2 of the report streams of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A rebalance took an idle task from a thread whose transaction was open. The other task's output was committed, and its offset was not, so a crash before the next commit would count that input twice.

**Cause.** 3.9.0 commits the open transaction at each revocation, but adds offsets only if a revoked task has some (KAFKA-18943). RocksDB has it too.

**Fix.** On 3.9.0, `ExactlyOnce.beforeRevocation` commits all running tasks first. If that fails, the producer commits nothing more, and the thread gives its tasks up.

**Test.** `aRevocationCommitsNoOutputWithoutItsInput`.

**Cost.** None.
