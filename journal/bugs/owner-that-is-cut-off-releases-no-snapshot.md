# An owner that was cut off could take snapshots, but not mark, release or list them

This is t1-5 of c591417b. Found by an independent tester (a model).

**How it showed.** Those calls ended in `Retry` for as long as the cut lasted.

**Cause.** They were never relayed.

**Fix.** Both clients relay `UpdateSnapshots`, which then counts as `only_without_log`, since a relay needs only a writer's token. They send `Peek` and `List` to the standby.

**Test.** `snapshots_are_marked_listed_and_released_through_the_standby`, `snapshotsAreReleasedAndListedThroughTheStandby`.

**Cost.** None. To release a snapshot of a store with a log still takes the primary.
