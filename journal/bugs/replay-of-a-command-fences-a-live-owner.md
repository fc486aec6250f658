# The replay of `restore` or `export` could fence an owner that had just committed

A lead of an independent tester (a model), from the code of [that replay](restored-store-waits-for-its-idle-owner.md). Fixed.

**How it showed.** An owner that had opened since the restore was idle for the command's 3 s, committed, and held that segment for its second. The command fenced it, which cost one more open and no row.

**Cause.** The command compared a store that had stood still with the log's end of *now*.

**Fix.** It notes the log's end before it waits, and replays only if the store lacks a record below that.

**Test.** `its_replay_fences_an_owner_only_for_records_that_are_overdue`, which calls the client's part of that replay. Our first test passed without the fix too: its owner did not hold the commit.

**Cost.** One more request to the log for each partition. An owner that opens while `restore` is at work, and keeps a record uncommitted for those 3 s, can still be fenced by it, as any owner may be by a restore.
