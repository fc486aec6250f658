# An abort erased a local store with logging off

known-8 of c591417b. Found by the review of c591417b. Fixed on Streams 4.4.

**How it showed.** An outage of the nodes aborted a transaction, and a store in `tidemark.allow.unlogged.loss` started over.

**Cause.** Streams cannot tell that store's committed rows from the others, and wipes its folder.

**Fix.** On 4.4, `Tidemark.configure` turns `enable.transactional.statestores` on for such a job, unless the job has set it. The abort then costs only its own writes.

**Test.** `anOutageErasesNoStoreThoughItsLossIsAccepted`.

**Cost.** Local stores buffer a transaction's writes in memory. After a kill, or a commit whose outcome is unknown, such a store may lack its last rows, where it was empty.

**Left open.** Earlier versions cannot roll a store back. [An undo log of our own](outage-erases-unlogged-stores.md) was built, and [still lost rows](../weaker-modes-are-chosen.md).
`anOutageErasesNoStoreBeforeStreams44` is expected to fail. A job that is configured by a file alone must set that property itself.
