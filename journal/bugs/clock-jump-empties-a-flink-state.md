# A jump of a TaskManager's clock emptied its states with a TTL

state-7 and flink-9 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** The clock was 2 hours ahead for 100 writes. None of 10,000 other rows was left.

**Cause.** Each write's timestamp was the wall clock, and stream time never goes back.

**Fix.** Stream time [rises no faster than a monotonic clock](../flink-stream-time.md).

**Test.** `aClockThatIsAheadForAWhileDropsNoRow`.

**Cost.** Downtime does not count, so space is freed later. A new store's stream time starts at 0, and is no date.
