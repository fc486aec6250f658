# A pause of the nodes erased the stores with logging off
Bug `streams2-2`, found by the reviewers of `c677d2f`. Fixed.

**How it showed.** With `exactly_once_v2`, a thread whose read no node answered gave its tasks up. They came back with empty local stores, and committed wrong results.

**Cause.** Streams deletes the folder of each task whose transaction has aborted, since it may have uncommitted rows. Waiting for the node does not prevent that: the broker aborts the transaction after `transaction.timeout.ms`.

**Fix.** A key-value store with logging off that comes from the DSL or `TidemarkStores` keeps an undo log of the open transaction (`UndoableStore`). At an unclean close it is rolled back, and its files wait outside
the task's folder until the task starts again. No other store can be rolled back exactly: we never see the writes to one from another supplier, and a write to windows or sessions can drop whole segments.
A job with such a store stops at its start, unless it sets `tidemark.allow.unlogged.loss`.

The undo log spills to files when it outgrows its share of the heap, so a transaction can be of any size. If a commit throws, its writes stay, and their undo log is kept with the files. So are the task's
committed offsets, as they were and as that commit would leave them. Streams reads them again before the task runs, and Kafka answers only once the transaction is decided. That tells whether to undo it.
A punctuator moves no offset, so a transaction that writes to such a store puts a random number in one offset's metadata. A task that has no offset yet commits the one at which it began to read.
If the offsets are neither, the task has run elsewhere and the rows are stale.
The store then starts empty, as on RocksDB, and the log says so.

The files outlast `state.cleanup.delay.ms` for as long as those offsets stand. RocksDB alone keeps nothing after an abort, and after a clean close only for that delay.

**Test.** `UnloggedStoresTest.anOutageThatAbortsATransactionCostsOnlyItsWrites`, on 3.9.2 and 4.4.0, `soDoesACommitWhoseOutcomeIsUnknown`, `soDoesTheAbortOfATransactionThatOverwritesTooMuch`,
`aStoreThatCannotBeKeptStopsTheJobAtItsStartUnlessItAcceptsTheLoss`, and `UndoableStoreTest`.

**Cost.** A read of RocksDB for the first write of each key in a transaction, and heap or disk for those rows. About 40 bytes more in an offset's metadata, in Streams' own format.
A task whose punctuator writes before any input has its start fixed from then on, also with `auto.offset.reset=latest`. That commit waits for the input's position.
The files of a task that no instance runs stay on disk. Some jobs that started before now need the new setting.

**Later.** This rescue and its tests are deleted. A job must accept the loss of such a store by naming it. See [weaker-modes-are-chosen](../weaker-modes-are-chosen.md).
