# An abort erases a local store with logging off

known-8 of c591417b. Found by the review of c591417b. Open.

**How it shows.** An outage of the nodes aborts a transaction, and a store in `tidemark.allow.unlogged.loss` starts over.

**Cause.** Streams cannot tell that store's committed rows from the others, and wipes its folder.

**Tried.** [An undo log of our own](outage-erases-unlogged-stores.md) was built, and [still lost rows](../weaker-modes-are-chosen.md).

Then `Tidemark.configure` turned `enable.transactional.statestores` on for such a job, on Streams 4.4. The outage then lost nothing.
But an independent tester (a model) found that 4.4.0's transactional RocksDB ignores the bound of a range with one open end (f9-1): over a, b and c, `range(null, "b")` gave all three.
A job that deletes what such a range gives would lose rows with no fault at all, so that fix was undone. It is worth another try on a Kafka release without that bug.

**Test.** `anOutageErasesNoStoreWithLoggingOff` is expected to fail.
