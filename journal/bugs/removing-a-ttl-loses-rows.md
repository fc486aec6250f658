# Removing a Flink state's TTL lost most of its rows

state-2 and flink-7 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** After a downtime above the old TTL, 16,384 of 100,000 rows were left.

**Cause.** The migration's first delete carried the present time, and expired the rows that were still to be moved.

**Fix.** Stream time [stands still in restores and migrations](../flink-stream-time.md).

**Test.** `removingATtlKeepsRowsThatPassedItWhileTheJobWasDown`.

**Cost.** Copied rows take their space for one more TTL.
