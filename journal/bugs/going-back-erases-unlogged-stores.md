# Going back to RocksDB erased the stores with logging off
Bug `streams2-3`, found by the reviewers of `c677d2f`. Fixed, also if the folders of moved key-value stores are deleted. Open since Streams 4.3 if an operator deletes, against the guide, one of the placeholders named below, or trims a changelog during the switch.

**How it showed.** With `exactly_once_v2`, a task had a moved store and one with logging off. After the switch back, Streams deleted the task's whole folder.

**Cause.** Streams does that if the folder is not empty and one of the task's stores has no offset.

**Fix.** The moved store keeps the offset "unknown", for which Streams restores it from the start and deletes nothing. Before 4.3 that is a line in `.checkpoint`. Since then it must be inside the store's RocksDB,
so in such a task `PlaceholderStore` replaces the old files with an empty one.

The guide used to say to delete that folder. Streams 4.3 and 4.4 still take offsets from `.checkpoint`, but ignore "unknown" there and refuse -1. So a key-value store also leaves the offset 0 there as it closes (`FallbackOffset`).
RocksDB then skips the changelog's first record and no other. The line is written only once a later record with that key has committed. If the job writes none, the library logs the key's present row again,
in the first transaction that commits input, since the group fences no other. A log that starts above 0 gets the offset before its start.

If the thread has committed no input by its stop, it logs that row in a transaction of its own, with the group's offsets unchanged. If the changelog is still empty, it aborts a record there, which takes offset 0.

These still need their placeholders:

- **Windows and sessions.** No fix is possible. Streams keeps their offset only in their segments, so with none it drops the one from `.checkpoint`. The task's folder cannot look empty either, since the
  store with logging off must be in its `rocksdb`. Nothing of ours runs by then.
- **A changelog that Kafka trims,** or that refuses old timestamps. Streams wipes the folder for an offset below the log's start, so a line would put at risk the jobs that keep their placeholders.
  No number is safe: Kafka may trim past a low one after our stop, and a higher one skips rows. The attempt below, to let the line count only without a placeholder, would have mended this too.
- **A store whose instance did not stop cleanly,** or could not run that last transaction, which needs a group that has offsets. Offset 0 could skip a row,
  and only a commit that the group confirms can make that harmless. After a crash Streams wipes the task's folder on RocksDB alone too, so no line could help.

**The line has a loss of its own.** It overrides the placeholder's "unknown". If the changelog is made trimmable and is trimmed between the instance's stop and the switch back, Streams wipes the folder although the placeholder is there.
We tried to make the line count only once the placeholder is gone: the placeholder was a symbolic link, and `.checkpoint` a link through its `..`, which resolves only for the real folder that Streams makes in its place.
The trim then cost nothing, and nor did deleting the link. But `rm -r` with a trailing slash empties the placeholder and leaves the link, and the rows were lost again. And by JDK-8294193 Streams could not open such a folder before Java 17.0.14.
So the line stays as it is: an operator who follows the old guide is far likelier than one who trims a key-value changelog within a restart.

**Test.** `UnloggedStoresTest.goingBackToRocksDbKeepsTheRowsOfAllStores`, on 3.9.2, 4.2.2 and 4.4.0, with every kind of moved store, `goingBackKeepsThemEvenIfAPlaceholderWasDeletedAgainstTheGuide`, and `FallbackOffsetTest`.
`soItDoesIfThatWasThePlaceholderOfAWindowStore`, `aChangelogThatCanBeTrimmedDoesWithoutItsPlaceholder` and `aChangelogCanBeTrimmedBetweenTheStopAndTheSwitchBack` are expected to fail.

**Cost.** Since 4.3, such a task makes an empty RocksDB for each moved store whenever it starts, and the store's old files are gone from its first start. On each instance, the first open of a key-value store reads one more record,
and its changelog may get one that repeats a row, or an aborted one. A stop may then wait for one more transaction.

**Later.** This rescue and its tests are deleted. A job must accept the loss of such a store by naming it. See [weaker-modes-are-chosen](../weaker-modes-are-chosen.md).
