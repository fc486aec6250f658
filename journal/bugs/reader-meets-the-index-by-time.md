# A reader that followed 0.1.0's manual got rows that are no windows

operate-11 of c591417b. Found by the review of c591417b.

**How it showed.** A scan of an upgraded job that emits on close gave 21 rows for 10 windows.

**Cause.** The index by time is in the store, and the changelog had no step for readers.

**Fix.** The step is there now: scan from `00 01`. Leaving those rows out of external scans was not tried.

**Test.** None: no code changed.

**Cost.** Such readers must still be changed.
