# Adding a TTL lost a map's entries whose value is null

state-6 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** All 1,000 ids of a `MapState<Long, Void>` counted as new.

**Cause.** The migration left a null without a timestamp, which Flink takes for absent.

**Fix.** It gets one, like any value.

**Test.** `aMapKeepsItsNullsWhenATtlIsAddedAndRemoved`, `aTtlIsRefusedForANullThatCannotBeWrittenWithIt`.

**Cost.** If the serializer cannot write null, the restore fails and changes nothing. RocksDB refuses it too.
