# In a backlog, windows that emit on close expired before they were emitted

t4-1. Found by an independent tester (a model). Fixed.

**How it showed.** With the DSL's default retention, 468 of 3,661 windows came out, and 536 on RocksDB. An outage of Tidemark makes such a backlog.

**Cause.** The operator emits at most once a second, and only after its write has moved the store's stream time. One gap in the timestamps does the same.

**Fix.** Before a record that would hide a window which is not yet emitted, the operator emits what that record closes (`FinalResults`). The record can change none of those.
To show expired rows to the emission would not do, since the nodes drop them a segment later.

**Test.** `EmissionInBacklogTest`, for all four kinds of window.

**Cost.** In a backlog, an emission for each window's end, or each minute of sessions, where there was one a second. Results can come up to a second sooner than on RocksDB.

## A local store, or a wrapped operator

The first fix stood before the operator, and only in tasks with a remote store. A `ProcessorWrapper` may drop or change the record, so to emit before that could close a window that stays open.

**Fix.** `FinalResults` now stands between the operator and its store, in every task. The operator moves its stream time before it uses the store, so that time is the one of the record that has really arrived.
The operator is found through the wrapper's fields that hold a processor.

**Test.** `norDoesOneOfAWrappedOperatorOrOfALocalStore`, in place of an expected failure.

**Cost.** A reflective call for each use of such a store. A local store is taken to have the least retention that the DSL allows, so its sessions are looked through at each record that moves stream time.
