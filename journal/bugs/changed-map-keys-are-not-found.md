# A map's entries were not found after its keys' type had changed

state-1 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** After a field was removed, each `get` gave null. After an enum had gained a constant and the map a TTL, entries were under other keys.

**Cause.** The whole map was found fit for a migration, but only values were rewritten.

**Fix.** The keys' serializer is resolved alone, against every schema, and must write the old bytes.

**Test.** `aMapsKeysKeepTheirMeaningWhenItsValuesMigrate`, `aMapsKeysCannotMigrate`, `subtasksThatNumberAnEnumDifferentlyAreJoinedUnlessItIsAKey`.

**Cost.** Keys that need a migration are refused, as on RocksDB. So is a scale-in of subtasks that write their keys differently.
