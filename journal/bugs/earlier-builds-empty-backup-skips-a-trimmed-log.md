# After an upgrade, an earlier build's empty backup skipped a trimmed log

**Later.** What was left is fixed: the open replays or stops, and `tidemark upgrade` lets it go on. See [stop-and-ask](../stop-and-ask.md).

Found by a tester of the operator's tools. Fixed, but open for records from before that backup's open.

**How it showed.** `c677d2f` or `e916ed7` made a store, and its manifest was backed up before the first flush. The job committed a row, and the changelog was trimmed. After the upgrade that backup was restored. The job read the row as absent, and did not stop.

**Cause.** Only [the fence](empty-backup-is-taken-for-a-new-store.md) told an empty backup from a new store, and an earlier build's fence knows of no rows.

**Fix.** Such a manifest has no store id, and says where the log ended at its open. If the log now starts above that, records were logged and lost since, and the open stops. A rebuild does not know that offset, and stops after any trim.

At first that also stopped an earlier build's import of windows that had found its changelog empty, as a second tester found. Such an import may fall behind by itself, and is now left out: `but_its_import_of_rows_that_expire_may_fall_behind`.

**Test.** `an_earlier_versions_empty_store_skips_nothing_that_was_logged_after_its_open`, and `a_trimmed_log_does_not_cover_an_empty_store_of_an_earlier_version`.

**Cost.** An earlier build's store that never had a flush stops for `tidemark drop` too, if its records have expired from the log before its first open by this build.

## What is left

Such a manifest does not say where the log began. So a trim goes unseen if it removes only records from before that open, as those of an import that had just begun. Nothing that an earlier build saved tells that from a log which was trimmed before the import.
To stop at any trim would stop every upgraded job with an empty window store whose changelog has expired. `an_earlier_versions_empty_store_skips_nothing_from_before_its_open` is expected to fail.
