# A retention that came later let one bad timestamp empty a store

This is core-1 of c591417b. Found by the review of c591417b.

**How it showed.** A store without a log or a retention took a record dated in microseconds. An open with a retention then found no rows.

**Cause.** Writes are held to the bound of the retention that the store has at the time. Nothing looked at stream time when an open shortened that.

**Fix.** The primary says if an open shortens the retention. Either client then holds the snapshot's stream time to the new bound, and refuses the open. The snapshot is untouched.

**Test.** `a_shorter_retention_is_refused_if_a_timestamp_of_the_snapshot_is_beyond_its_bound`, and in Java `aShorterRetentionIsRefusedIfATimestampOfTheSnapshotIsFarAhead`.

**Cost.** Such a store gets a retention only by a copy of its rows to a new one. The refused open has fenced the last owner. It needs both node and client of this release.
A Flink state whose clock jumped ahead under c591417b gets a shorter TTL only by way of a canonical savepoint.
