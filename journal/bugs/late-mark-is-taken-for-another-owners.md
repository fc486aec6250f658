# A task gave up its store for the mark of a paused `clone`

Found by one run of `RollbackTest` on a loaded machine. Fixed.

**How it showed.** A clone with `at_least_once` replayed a changelog that ended with such a mark. Its thread then gave up its tasks twice, with "another producer has committed", and counted one payment twice.

**Cause.** The replay passed over the mark, but left the store's offset before it until the task first used the store. If the verifier looked sooner, it found a record there that was not the owner's. A record without a key did the same.

**Fix.** The replay's segment includes the offsets of those records.

**Test.** `norIsAPausedClonesMarkThereTakenForAnotherOwners`.

**Cost.** None.
