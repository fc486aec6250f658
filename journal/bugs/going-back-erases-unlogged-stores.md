# Going back to RocksDB erased the stores with logging off
Bug `streams2-3`. Fixed for a job that follows the guide, whose step 4 has changed. Open since Streams 4.3 for one whose operator deletes the moved stores' folders all the same.

**How it showed.** With `exactly_once_v2`, a task had a moved store and one with logging off. After the switch back, Streams deleted the task's whole folder.

**Cause.** Streams does that if the folder is not empty and one of the task's stores has no offset.

**Fix.** The moved store keeps the offset "unknown", for which Streams restores it from the start and deletes nothing. Before 4.3 that is a line in `.checkpoint`. Since then it must be inside the store's RocksDB,
so in such a task `PlaceholderStore` replaces the old files with an empty one. That leaves nothing for step 4 to delete, and the guide and the log say so.

If the placeholder is deleted, Streams wipes the folder, and nothing of ours runs by then. Streams 4.3 and 4.4 still take offsets from `.checkpoint`, but ignore "unknown" there and
refuse -1. Any offset that they accept would make RocksDB skip records, and a window store without segments keeps none.
A key-value store could be given the offset 0 once the key of that record had been logged again. That has not been tried, and would not help a task with windows or sessions.

**Test.** `UnloggedStoresTest.goingBackToRocksDbKeepsTheRowsOfAllStores`, on 3.9.2, 4.2.2 and 4.4.0, with every kind of moved store. `goingBackKeepsThemEvenIfAPlaceholderWasDeletedAgainstTheGuide` is expected to fail.

**Cost.** Since 4.3, such a task makes an empty RocksDB for each moved store whenever it starts, and the store's old files are gone from its first start.
