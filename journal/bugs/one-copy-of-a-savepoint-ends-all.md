# Claiming or disposing of one copy of a savepoint of snapshots destroyed all

known-6 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** With `tidemark.native-savepoints: snapshot`, a copy could not be restored once the original was gone.

**Cause.** Flink's delete released snapshots that all copies name.

**Fix.** It no longer does, for old savepoints too. The JobManager logs the id. A checkpoint's number now wraps around, since the number 0 means a savepoint.

**Test.** `aCopyOfASavepointOfSnapshotsOutlivesIt`. The audit now demands that exactly the snapshots of its savepoints are left.

**Cost.** Such a savepoint takes its space until `tidemark snapshot delete`.
