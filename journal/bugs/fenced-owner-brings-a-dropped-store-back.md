# A fenced Rust owner that was catching up made a dropped store anew

Found while trying to break `admitted-7`. Fixed.

**How it showed.** A store was rebuilt, and then dropped just while its idle owner was [delivering its last commit](last-commit-misses-a-rebuilt-store.md).
The store came back, with all its rows.

**Cause.** The owner looked whether the store existed, then asked the log, and then opened it. An open makes a store that does not exist.

**Fix.** Where the log issues no epochs, as with Kafka, the description on which the open is conditional must show the store. A later drop raises the epoch, and so
refuses that open. An import has no such condition, so it now looks just before it opens.

**Test.** `an_idle_owner_undoes_no_drop_that_comes_while_it_catches_up`.

**Cost.** None. On a log that issues epochs, which of ours is only the stand-in, a drop within that one round trip is still followed by the import. Its rows are the log's, and a second drop removes them.
