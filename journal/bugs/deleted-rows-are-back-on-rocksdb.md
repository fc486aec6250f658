# A job that went back to RocksDB had deleted rows again

known-18 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A row was deleted on Tidemark, and Kafka removed its records. Back on RocksDB, a join found it.

**Cause.** RocksDB restored on top of its old files. The manual told operators to delete them, and nothing made sure of it.

**Fix.** Before it joins its group, an instance moves those files to `tidemark-moved-STORE`, in every task's folder. They are kept, since the move is not yet verified then.

**Test.** `aRowThatWasDeletedOnTidemarkIsNotBackOnRocksDb`.

**Cost.** None: going back was a full restore before too.

**Left open.** A disk that no instance with the new configuration has used keeps its files, as does that of any instance which was down for long.
