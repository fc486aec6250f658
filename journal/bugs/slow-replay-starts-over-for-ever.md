# A replay that outlasted `delete.retention.ms` started over, again and again

Found by a tester, in the fix for [a paused owner](paused-owner-misses-a-forgotten-delete.md). Fixed.

**How it showed.** A Kafka Streams store was dropped and replayed eight times, with a rebalance each, before the job stopped with "raise the topic's delete.retention.ms". No data was lost.

**Cause.** The limit on a pause counted from the start of the restore, and the limit on a replay from its first batch. So the first, which only starts over, always came due first.

**Fix.** Both count from the start of the restore, unless the wait for the first batch took more than half of the time. Only then does the replay start over.

**Test.** `PausedOwnerTest.aReplayThatIsItselfTooSlowStopsTheJob`.

**Cost.** None.
