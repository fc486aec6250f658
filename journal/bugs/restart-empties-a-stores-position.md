# After a restart, a processor with two stores answered no bounded query

f3-2, from the fix of streams-10. Found by the review of c591417b. Fixed.

**How it showed.** Each store said `NOT_UP_TO_BOUND` until its next write.

**Cause.** Such a processor may be a buffer, so its stores got no position.

**Fix.** Those stores commit their true position beside [the changelog's end](deposed-leader-starts-a-reading-task-early.md). Its key is of the changelog's id, so a clone takes none.

**Test.** `aStoreIsNotUpToInputThatWaitsInABufferBeforeIt`.

**Cost.** 21 more bytes for each such store in each committed offset.
