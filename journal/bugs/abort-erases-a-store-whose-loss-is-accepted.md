# An abort erased a local store with logging off

known-8 of c591417b. Found by the review of c591417b. Fixed, but for a commit in doubt that moves no offset and logs nothing, and [a store that fails to open](dying-thread-erases-the-stores-of-a-task-that-waits-to-start.md).

**How it showed.** An outage of the nodes aborted a transaction, and a store in `tidemark.allow.unlogged.loss` started over.

**Cause.** Streams cannot tell that store's committed rows from the others, and wipes its folder.

**Fix.** Each commit takes a RocksDB snapshot of each such database (`TaskRollback`). When Streams closes the task dirty, the database is compared with its snapshot, put right, and linked into a folder
that the wipe spares, with that commit's input offsets. If Kafka's answer to a commit is missing, both states are saved. The next start on this instance takes the one whose offsets the group has, [and whose records end the changelogs](rolled-back-store-is-stale-after-a-punctuator-elsewhere.md).
If there is none, the task has run elsewhere, and the store starts empty as before. It works on every version, for any of Kafka's RocksDB stores, and in tasks with no remote store.

| not chosen | why |
| --- | --- |
| [An undo log of our own](outage-erases-unlogged-stores.md) | It saw only the key-value stores of our suppliers, cost a read for each write, and took 1,120 lines. |
| `enable.transactional.statestores` by default, on 4.4 | Built, and undone. An independent tester (a model) found that 4.4.0 then ignores the bound of a range with one open end (f9-1), and that a kill leaves stale rows in stores whose loss nobody had accepted (f9-4). |

This fix changes no read and no write, leaves Streams' check for a crash alone, and lifts no refusal. So it can cause neither of those.

**Test.** `anOutageErasesNoStoreWithLoggingOff`, which was an expected failure, and `RolledBackStoresTest`.

**Cost.** An abort reads twice through each such database that its transaction has written, on the stream thread. A segment that expires is linked and unlinked once. Each start of such a task asks Kafka for its offsets once more.
The files of a task that does not come back stay for one to two hours. A task that has run elsewhere and committed neither input nor a changelog record gets its old rows, as it does after a clean move.

**Left open.** A crash, since Streams writes RocksDB without its log: the committed rows were only in memory. That is the loss which the job accepts by name.
And a commit in doubt that moves none of the task's offsets and logs nothing. Only an output then tells which state is right, and a job may have no right to read that. `soIsOneThatHasLoggedNothing` is expected to fail.
