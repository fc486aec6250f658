# No savepoint could change `tidemark.sync` for a job with an async operator

flink-15 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** Flink refused the canonical type, and the native one had RocksDB's files.

**Cause.** RocksDB's backend was handed to Flink as it was.

**Fix.** It is wrapped, and answers a native savepoint in the canonical format.

**Test.** `aSyncOperatorLeavesRocksDbByANativeSavepoint`.

**Cost.** Such a savepoint reads every row, unless `tidemark.native-savepoints` is `snapshot`.
