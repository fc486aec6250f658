# A failure erased the stores with logging off of a task that had just started

f13-2, a gap in [the fix of known-8](abort-erases-a-store-whose-loss-is-accepted.md). Found by an independent tester (a model). Fixed.

**How it showed.** A task moved to a thread with its cleanly closed files, and another task there failed before the next poll. The first one's stores were empty afterwards.

**Cause.** Files that a crash has left must not be saved, so a rollback waits until Streams has accepted them. It looked for that only between polls.

**Fix.** It now learns of that at once, by way of the task's logger, which Streams calls right after the check (`StoreStarts.whenAccepted`). No store, client or listener hears of it sooner.

**Test.** `aTaskThatHasJustOpenedItsStoresKeepsThemWhenAnotherFails`.

**Cost.** None.

A task that is closed before its stores have opened is [another bug](dying-thread-erases-the-stores-of-a-task-that-waits-to-start.md).
