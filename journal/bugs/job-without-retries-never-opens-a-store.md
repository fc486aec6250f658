# A Kafka Streams job with `retries=0` never opened a store

Found by a tester. Fixed.

**How it showed.** The job stayed in `REBALANCING`, and logged "Exceeded maxRetries after 1 tries" once a minute. On RocksDB it ran.

**Cause.** Streams gives a setting without a prefix to its admin client too, and Tidemark's own has a copy of that one's settings. Some of its calls always take a second try.

**Fix.** Tidemark's admin client does not take `retries` from the job. `tidemark.request.timeout.ms` bounds the wait for each call.

**Test.** `BrokerFenceTest.aJobWithoutRetriesOpensItsStoreAndIsFenced`.

**Cost.** None.
