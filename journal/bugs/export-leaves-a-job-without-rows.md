# The first `export` could stop a job, or leave it without rows

**Found by** an independent tester (a model), as f11-1 to f11-4, on [the fix of t3-10](../export.md).

| | how it showed | cause | fix |
| --- | --- | --- | --- |
| f11-1 | After an interrupted export to an emptied changelog, the job stopped on Tidemark. | The open excused a trimmed marker only before a committed record of an export. | An aborted record counts too. |
| f11-2 | RocksDB counted 1 for 7. | A window from the future was logged again, beyond its ceiling. | It refuses. |
| f11-3 | RocksDB had no row. | `retention.bytes` removed the records at once. | It refuses. |
| f11-4 | RocksDB lacked a dropped partition's rows. | That partition was passed over. | It fails, unless the log is whole. |

**Test.** `anExportThatWasInterruptedDoesNotStopTheJob`, `it_refuses_where_its_records_would_not_last_or_would_close_windows`, `it_does_not_pass_over_a_dropped_partition`.

**Cost.** A store with such a window can go back only once that has expired. `retention.bytes` must be lifted meanwhile.
