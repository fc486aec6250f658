# With `enable.transactional.statestores`, a store with logging off went stale though nobody had accepted that

Found by running a warning of the manual of 30b3ca48. Fixed.

**How it showed.** A job with that setting started without `tidemark.allow.unlogged.loss`. After a crash its store had the rows of its last clean close: three records gave `vv`, and not `vvv`.

**Cause.** The stop asked only whether Streams would erase the store. With that setting it erases none, but its committed rows are only in memory.

**Fix.** With `exactly_once_v2`, the job must accept the loss of each such store by name, whatever that setting is.

**Test.** `transactionalStoresAreNoWayRoundThat`. `aJobWhoseFoldersStreamsDoesNotWipeHasNothingToAccept` had required the opposite, and `withTransactionalStoresAnOutageErasesNothing` now accepts the loss.

**Cost.** Such a job stops at its start after the upgrade, until it names those stores.
