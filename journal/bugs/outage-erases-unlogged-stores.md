# A pause of the nodes erased the stores with logging off
Bug `streams2-2`. Fixed for an outage of the nodes. Open for the three cases below.

**How it showed.** With `exactly_once_v2`, a thread whose read no node answered gave its tasks up. They came back with empty local stores, and committed wrong results.

**Cause.** Streams deletes the folder of each task whose transaction has aborted, since it may have uncommitted rows. Waiting for the node does not prevent that: the broker aborts the transaction after `transaction.timeout.ms`.

**Fix.** A key-value store with logging off that comes from the DSL or `TidemarkStores` keeps an undo log of the open transaction (`UndoableStore`). At an unclean close it is rolled back, and its files wait outside
the task's folder until the task starts again. No other store can be rolled back exactly: we never see the writes to one from another supplier, and a write to windows or sessions can drop whole segments.
A job with such a store stops at its start, unless it sets `tidemark.allow.unlogged.loss`.

Three cases still lose the rows, and each logs an error: a commit whose outcome Kafka does not tell, as on RocksDB; a transaction that overwrites more than the store's share of a quarter of `tidemark.memory.bytes`, although an early commit is asked for;
and a task that does not come back to its instance within `state.cleanup.delay.ms`.

**Test.** `UnloggedStoresTest.anOutageThatAbortsATransactionCostsOnlyItsWrites`, on 3.9.2 and 4.4.0, and `aStoreThatCannotBeKeptStopsTheJobAtItsStartUnlessItAcceptsTheLoss`.
`soDoesACommitWhoseOutcomeIsUnknown` and `soDoesTheAbortOfATransactionThatOverwritesTooMuch` are expected to fail. A fix of either needs the undo log on disk, and the first also needs the input's
committed offsets before the store opens again. Neither has been built.

**Cost.** A read of RocksDB for the first write of each key in a transaction, and the heap for those rows. Some jobs that started before now need the new setting.
