# `rebuild` and `import` hid a gap between a store and its log

Found by a tester who restored too old a backup. Fixed.

**How it showed.** The job stopped, as it should, since its changelog had been trimmed past the backup. But `rebuild` then said "is rebuilt", and the job read a committed row as absent. A newer backup had that row.

**Cause.** The check before a drop compared only the rows that the store has. Rows that were written between its offset and the log's start are in neither.

**Fix.** Such a log does not cover the store, so only `tidemark drop` gives those rows up. The Java client refuses to drop such an import too.
An import of windows or sessions still starts over, since Kafka's retention overtakes one that is paused. It then has what a first import would have.

**Test.** `so_is_a_store_that_lacks_records_which_its_changelog_has_lost`, and `AutomaticDropTest.soIsAnImportThatLacksRecordsWhichItsChangelogHasLost`.

**Cost.** An import of a key-value store that is paused until its changelog is trimmed past it needs a `drop` before it can start over.
