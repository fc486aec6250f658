# A rehearsal hangs in a loop that calls no store, or that catches every error

Found while trying to break `javastore-7`. Open, but for Scala's `Try`.

**How it showed.** A loop that ends in the task has no end in the copy, where a row looks absent. The copy is stopped by an error from its next call of a store. A loop that makes none, or catches that error, holds the stream thread for ever.

**Cause.** Java cannot stop a thread from outside, and the copy runs on the stream thread.

**Fix.** The error is now a `VirtualMachineError`, which Scala's `Try` and `NonFatal` let through. For the rest, two ways were considered and not built. A copy that sees its own writes still finds rows absent that have yet to arrive.
A copy on a thread of its own could be left behind, but would keep a core for ever. Such a job must not call `Tidemark.rehearse`.

**Test.** `FailingHintsTest.aLoopThatCatchesAllButFatalErrorsEnds`. `aLoopThatCatchesEveryErrorEnds` and `aLoopThatCallsNoStoreEnds` are expected to fail.

**Cost.** None.
