# `TidemarkReader` showed windows and sessions that had expired

Found by running a warning of the manual of 30b3ca48. Fixed.

**How it showed.** With a retention of 20 s and stream time at 50 s, a query on RocksDB gave the window at 40 s. The reader also gave those at 10 and 30 s.

**Cause.** Nodes keep such rows for as long as RocksDB's segments may, and after an import for their topic's retention. Only the job knew its own retention.

**Fix.** The topology that each open declares has that retention for each changelog. Once a fetch has a row, the reader asks for the partition's description, and hides what is that far behind its stream time.

| not chosen | why |
| --- | --- |
| The caller gives the retention | Each existing caller would still get expired windows. |
| Work it out from the store's setting | An import, or a retention that was lowered, leaves a longer one there. |
| Ask once, when the reader opens the store | After the job has raised its retention, the reader would hide live windows. |

**Test.** `ExpiredWindowsTest` compares windows, windows that are emitted on close, and sessions with RocksDB's.

**Cost.** One more round trip for a fetch of windows or sessions that finds a row. Stream time in each answer would save it.

**Left open.** A store that the job has yet to open with this release has no declared retention, and shows all that it keeps.
