# A dying thread erased the stores with logging off of a task that was waiting to start

A rest of [known-8](abort-erases-a-store-whose-loss-is-accepted.md), and of [f13-2](abort-erases-the-stores-of-a-task-that-has-just-started.md). Found by an independent tester (a model), by reading. Fixed in part.

**How it showed.** A task had put its start off, since Kafka had not given its offsets. Its thread died, and its cleanly closed stores were empty at the next start.

**Cause.** Streams closes such a task dirty, and deletes its folder, though it has opened nothing. With no open database there is no snapshot to save.

**Fix.** Until a task first touches its folder, a dirty close leaves that alone (`StoreStarts.hook`), as Streams' own close of such a task does when partitions are lost. The next start checks the files as usual.

**Test.** `soDoesOneThatIsYetToOpenThemWhenItsThreadDies`.

**Cost.** One more private field of Streams is used.

**Left open.** One of the task's own stores fails to open. `soDoesOneWhoseOwnStoreFailsToOpen` is expected to fail.

To spare the folder until all stores have opened was built and run. It passes that test, but the deletion is also Streams' only cure for damaged files: a job whose logged store had an empty `CURRENT` replaced its thread for three minutes, and never ran.
We did not keep it, since that stops a job whose rows are all in Kafka, to save rows whose loss it has accepted. `aLoggedStoreWhoseFilesAreDamagedIsRestored` guards that cure.
