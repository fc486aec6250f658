# After a restart, a late record reset a closed window of a store that cannot be replayed

known-15 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A window had closed with a count of 2. After a restart, a late record made it 1.

**Cause.** The operator forgets its stream time, and takes the record. A store with a shorter retention has expired the window, and a trimmed changelog cannot give it back.

**Fix.** Once an open has found that such a store cannot be replayed, its aggregation gets the store's stream time back. It then drops the record, as with no restart. Other stores are left alone: there RocksDB adds the record to its window, and a restart cures an operator of a record that was ahead.

**Test.** `aLateRecordResetsNoExpiredWindowOfAStoreThatCannotBeReplayed`, in place of an expected failure that wanted the record added.

**Cost.** None.

An operator that the job has wrapped is now found inside its wrapper too, and that test has the case. The other half of known-15 is [a window that RocksDB has dropped](late-record-joins-a-window-that-rocksdb-has-dropped.md).
