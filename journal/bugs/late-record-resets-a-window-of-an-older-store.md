# In a window store of an earlier build, a late record after a restart still counts 1

Found while trying to break `streams2-5`. Open for such a store, until it is dropped and replayed.

**How it showed.** A job made its window stores with the earlier client, and was upgraded. After a restart its first record was for a window that had just expired. RocksDB, restarted in place, emitted 3 + 1, and Tidemark 1.

**Cause.** Those stores keep 1 ms beyond the retention, where new ones keep a segment. A store's retention is fixed when it is made.

**Fix.** None. A longer retention would show rows again that some files still have and others have lost, so the store would depend on when it was compacted. To drop and replay every window store at the upgrade would stop the job for as long,
and lose what a changelog no longer has. RocksDB gives 1 too once it has been restored.

**Test.** `DslDefaultsTest.soItIsInAStoreOfAnEarlierBuild` is expected to fail.

**Cost.** None.
