# Of the rows that a processor wrote in `close`, only the first was logged

known-7 of c591417b. Found by the review of c591417b. Fixed, but for a cycle that never ends.

**How it showed.** A `close` wrote three rows to a store whose record cache forwards. The changelog got one with `at_least_once`, as on RocksDB.

**Cause.** The cache forwards each row as it writes it. Streams throws if that meets a processor which has closed, and the cache has by then marked all its rows clean.

**Fix.** From a task's close on, its caches forward as if all processors were open (`ClosedProcessors`). Each of the DSL's, and any with no `close` of its own, takes the rows, so tables further down stay in step. To turn the forwarding off would have logged the rows and left those tables behind.

**A processor whose own `close` had run** still could not take them. With `at_least_once` it missed the rows, and with `exactly_once_v2` [nothing of that close committed](close-commits-a-row-without-its-join.md).
So a processor of the job's that is connected to a table's store now closes before all that are behind that table (`CloseOrder`), and caches are flushed after each `close` with either guarantee.

**Test.** `CachedCloseTest`, in place of a test that asserted the loss. It compares the keys and values of the changelog and of the output.

**Cost.** Such a job's processors close in another order than on RocksDB. Parents still come before their children.

## In a cycle

A writer that is itself behind the table makes a cycle. Its rows come back to itself and to the processors above it, which must close first, since they may forward to it. No order serves both.

**Fix.** A closed processor that gets such a row is replaced, once, by a new one from its supplier, which starts, takes the rows, and closes. If that `close` sends no more rows round, nothing is lost.

At first only `exactly_once_v2` did so, for fear of a second `close` whose writes nothing could undo. But a move of the task repeats `init` and `close` too, so every job must bear that, and `at_least_once` now does the same.
There a new processor that cannot start only misses the rows: an exception would make the cache forget the others.

**Test.** `soTheyAreInACycleIfTheNextCloseHasNothingToSave`, `withoutTransactionsAllRowsAreLoggedThoughItsSuccessorCannotStart`. `andWithStandbysThatCostsTheTaskThatStaysNothing` has a cycle too: it wanted one `close`, and now wants two of the same task.

**Cost.** One more `init` and `close` of each processor in the cycle.

**Left open, with no fix possible.** A processor whose every `close` writes rows that come back to it. It may get a record only between an `init` and a `close`, so no number of lives ends that. The attempt above runs on it, and fails.
With `exactly_once_v2` nothing of that close commits. With `at_least_once` the rows of both closes are logged, and the closed processors miss those of the second.
`soTheyAreIfTheyComeBackToAProcessorAboveTheirWriter` is expected to fail.
