# A change of logging or of `topology.optimization` gave a job an empty store

known-9 of c591417b. Found by the review of c591417b. Fixed wherever the rows, or a sign of them, can be seen.

**How it showed.** A store whose logging was turned on, or a table that lost its optimization, moved to Tidemark without its rows. One whose logging was turned off left them there. The job ran on, and only the manual warned.

**Cause.** Nothing compared where a store lives with where its rows are.

**Fix.** `StoreMoves` runs before an instance joins its group, and so before any changelog is created. It stops if a store for Tidemark has files but no changelog, or files that are marked as local; if a table has no changelog though the job has read its topic; and if a store with logging off is in Tidemark. A record in the group `JOB-tidemark-import` was not used: it expires, and a job that comes from RocksDB has none.

**Test.** `StoreMovesTest`.

**Cost.** Those changes are refused until the operator undoes them, or gives the rows up. Each start makes one or two more requests to Kafka.

## On a new disk

Such an instance saw neither another one's unlogged rows, nor that a table's changelog was a leftover from before its optimization. It started, and with stale rows in the second case.

**Fix.** Each commit names the task's stores that have no changelog of their own, in the metadata of its input offsets (`CommittedEnds`). `StoreMoves` refuses a store for Tidemark that is named there.
That record lasts as long as the job's position, goes into a clone, and needs no new right. A partition in the bucket would not do: a job may have no store in Tidemark at all.

**Test.** `anInstanceWithANewDiskStopsTooUntilTheRowsAreGivenUp`, `aTableDoesNotGoBackToAChangelogThatItHasLeft`.

**Cost.** 16 bytes in an offset for each such store. To give the rows up now takes a new name for the store, or a reset of the offsets.

**Left open, with no fix possible.** A job that turns logging on in the very step in which it comes from RocksDB or c591417b, on a new disk. Kafka, Tidemark and that disk then hold exactly what they would for a store that is new.
`anInstanceWithANewDiskKeepsTheRowsOfAStoreWhoseLoggingIsTurnedOn` is expected to fail.
