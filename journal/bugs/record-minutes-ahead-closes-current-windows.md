# A record that was minutes ahead closed the current windows

known-16 of c591417b. Found by the review of c591417b. Fixed, by a refusal.

**How it showed.** After one record 15 minutes ahead, a window of two minutes dropped its further records as late, as on RocksDB.

**Cause.** Only a lead of over an hour was refused, whatever the windows were.

**Fix.** Unless the job sets `tidemark.max.timestamp.ahead.ms`, a lead is refused as soon as it does harm, with a minute for clocks that differ.
Each of the DSL's windowed aggregations and joins is guarded by its own windows and grace (`WindowEnds`), before it sees the record. So a `ProcessingExceptionHandler` can skip that record, and every window stays whole.
Any other writer, and an operator that the job has wrapped, is refused once its lead passes the store's retention.

| not chosen | why |
| --- | --- |
| Take the record, and hold stream time back | The operator emits the closed windows within that same call. And a store's stream time is a function of its changelog, on which `rebuild` and `verify` rely. |
| A tenth of the retention, as in Rust | It refuses a lead within the grace, and lets a day's window close an hour early. |
| Wait until the clock has caught up | The records behind it are then late all the same. |

**Test.** `RecordAheadTest`, and one more lead in `FutureTimestampsTest`.

**Cost.** Without such a handler the job stops. One that sends records ahead on purpose, to close its windows, must set the lead.
A record that is read only after the clock has passed it cannot be told from a good one, and the records behind it are late.
