# The Java client's caches and tails pass `tidemark.memory.bytes`

Found by a tester who checked the promises. Fixed.

**How it showed.** With storage away and a backlog of large writes, they took 1.3 to 1.46 times the setting. After a first fix they still took 1.1 to 1.2 times, with punctuators or a commit after each record. Nothing was lost.

**Cause.** Full tails paused only the polls. Buffered records and punctuators went on until the tails had all of the memory, and one more commit came on top. The caches kept their quarter beside that.

**Fix.** Writes are committed as soon as they would fill the tails, and tasks are held while the tails are full. That stops neither punctuators nor the one record after each commit.
So all writes stop once tails, indexes and all threads' uncommitted writes have 7/8 of the memory. The threads may write another 1/16 on their way to a poll, and then wait in the write. Caches have what is left, and at least 1/32.
They stop 1/16 short of it: with none to spare, the test now and then saw a write before its eviction, 0.3% over the setting.

**Test.** `OutageTest`: `whileStorageIsAwayCachesAndTailsKeepToTheMemory`, `soTheyDoWithPunctuatorsOrACommitAfterEachRecord`.

**Cost.** One early commit each time that the tails fill. Buffered records and punctuators wait sooner, and uncommitted writes push rows out of the caches, which are smaller by that 1/16. A thread that waits in a write, as without transactions it now does
after 1/32 of the memory where it used to after 1/8, gives its tasks up if storage is away for `max.poll.interval.ms`. What [one record writes](one-record-writes-more-than-the-memory.md) came on top until later.
