# SQL's `ON CONFLICT DO NOTHING` failed after each restore

t2-1 of c591417b. Found by an independent tester (a model). Fixed.

**How it showed.** `NullPointerException` in `WatermarkCompactingSinkMaterializer`, on Flink 2.3.

**Cause.** That operator removes a map's entries and then reads their values. Our entry dropped its bytes when it was removed.

**Fix.** It keeps them.

**Test.** `aRemovedEntryKeepsItsValue`.

**Cost.** None.
