# A deleted row was back if an owner stood still just after its open

Found by a developer who looked for the cause of [a failed comparison](killed-rocksdb-keeps-deleted-rows.md). Fixed.

**How it showed.** A Kafka Streams store opened, and its instance then stood still for longer than the changelog's `delete.retention.ms`. In three cases it went on past a delete that Kafka had forgotten meanwhile,
and later owners took the store for whole:

1. The store was empty. Streams had fetched a row's put before the pause, and gave it to the store afterwards.
2. The task moved to an instance on RocksDB, which fences no store, and that deleted a row. The old owner woke, and Streams restored what was left of the new records.
3. The same, but the delete was all that RocksDB wrote. The old owner skipped its offsets as if they were transaction markers.

**Cause.** The limit on a replay's time began with its first batch, and not with the fetch of that. And it held only up to where the log had ended at the open.

**Fix.** A store takes records, or skips more than its own marker, only within `delete.retention.ms` of when it last looked: its open, the last time that it was at the log's end, or the start of an empty store's restore.
Otherwise the task is given up, and its next open drops and replays the store. The time of the first batch no longer goes into a checkpoint.
Rust's replay already counts from its open, and every writer of its log fences the one before.

**Test.** The three in `PausedOwnerTest`. It was not seen with real instances. With the fix, eight freezes of 50 s at the start of a restore, beside an instance on RocksDB, gave no wrong answer, but none of them reached the new check.

**Cost.** A rebalance and a replay after such a pause, which by default must last for a day. A replay from the start now has `delete.retention.ms` from the start of its restore, and [starts over](slow-replay-starts-over-for-ever.md) if the wait for its first batch took most of that.

## If it wrote before it looked

Found by a developer who read that fix. With `at_least_once` the old owner could wake and write first. The forgotten delete was then a gap in its own offsets, which it verified, found empty and passed.

**Fix.** An owner passes an empty gap beyond the log's end at its open only if it is still in the group. Then nobody else has had its task.

**Test.** `evenIfTheOwnerWakesAndWritesBeforeItLooks`.

**Cost.** One request to the group's coordinator for each such gap, as after a zombie's aborted records.
