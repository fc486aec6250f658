# An async map's iterator showed later writes

state-3 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A clear after `asyncEntries` left 1,024 of 40,000 entries to be seen. A loop that moved entries met them again.

**Cause.** Each page after the first was a new call, and read the rows as they were then.

**Fix.** The call opens one of the client's cursors for the later pages. That keeps the old row of each key that is written ahead of it. It is closed when the record ends. Reading the whole map would have brought [state-10](large-map-fills-the-heap.md) back.

**Test.** `anIteratorDoesNotShowAClearThatFollowsItsCall`, `anIteratorDoesNotMeetTheEntriesThatItMoves`. `AsyncModelTest` no longer avoids such writes.

**Cost.** Pages after the first 256 entries block the task. Rows that are overwritten ahead of an open iterator are on the heap until it has passed them, [up to a limit](unread-iterator-fills-the-heap.md).
