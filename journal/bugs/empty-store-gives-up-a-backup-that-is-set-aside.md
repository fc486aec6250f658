# A backup that was set aside was deleted if the version before it was empty

Found by a developer while fixing [a like bug of `rebuild`](rebuild-gives-up-a-backup-that-is-set-aside.md). Fixed.

**How it showed.** An operator tried a manifest of offset 0, and then the next, which lacked a file and was set aside. The changelog was trimmed, and a job opened the store before the restore was done.
It replayed what was left of the log. The backup was then forgotten, and `verify` passed without the rows that only the backup had. A `rebuild` did the same, and so did an import that had opened the empty store just before the backup came.

**Cause.** An empty store may begin its replay at the start of a trimmed log. That takes its offset to the backup's without the backup's records, and the offset alone decides how long that is kept.
The drop of an empty store keeps no predecessor, and so kept nothing that was set aside.

**Fix.** While a manifest is set aside, the primary refuses to open an empty store on a trimmed log, or to drop it for a replay of one. The restore fences an owner that had opened it earlier.
Imports share an epoch, so a claim now raises that for such a store.

**Test.** `so_it_does_an_open_that_finds_the_version_before_it_empty`, and the three after it.

**Cost.** The job stops until the operator has finished the restore, or dropped the store. At first a `rebuild` was refused [even if the log was whole](rebuild-from-a-whole-log-is-refused.md). An import into such a store is fenced by a move, until its first flush.
