# A live transaction was taken for a reopened one, and aborted

It has no id, and was never released. An independent tester (a model) suspected it from the code. Fixed.

**How it showed.** In a test, a transaction committed without an error, and its record in the changelog was aborted.

**Cause.** An owner [aborts an open transaction that has no record left](broker-rebuilds-a-hanging-transaction.md). It can read only up to the high watermark, and a leader also lists transactions that begin above that. It takes a slow follower, another open transaction for the owner to wait for, and a job with `ClusterAction`.

**Fix.** A transaction that begins at the high watermark or above is left alone.

**Test.** `aTransactionWhoseRecordsCannotBeReadYetIsNotTakenForAnEmptyOne`. Its broker is real, and its admin client gives the old end.

**Cost.** None.
