# A request that reached Kafka late made a Rust job lose a confirmed commit

Found by a tester of the core, with a proxy before the broker. Fixed.

**How it showed.** The connection broke that carried a request to end a transaction. Its retry succeeded, and the first one arrived a second later, during the next transaction.
A late abort took back rows whose commit was then confirmed. A late commit saved aborted rows, or half a transaction at the old position. `verify` mostly passed.

**Cause.** librdkafka keeps one producer epoch for all its transactions, so the broker cannot tell which of them a request is for (KAFKA-17754). It reports only the outcome of the retry.

**Fix.** The producer counts those requests and their answers, by librdkafka's `protocol` log. If one was never answered, it begins no further transaction, and the task gets `Reopen`. The open raises the epoch, and the broker then refuses the late request.
We do not raise the epoch in silence, since a zombie would then fence the rightful owner.

At first that also refused the probe by which an idle owner [catches up](last-commit-misses-a-rebuilt-store.md), as a second tester found. A probe has nothing to lose, and now goes ahead.
That tester also delayed the other requests of a transaction. They lost nothing, but two of them could [fence a task that had no other owner](late-request-fences-the-only-owner.md).

**Test.** `a_late_abort_takes_no_confirmed_commit_back`. It also shows if a new librdkafka words its log otherwise.

**Cost.** An open after each connection that breaks just then, as when a coordinator is killed. About a dozen log events for each commit. The property `debug` cannot be set for a task's producer.

Kafka Streams on 3.9 [had the same bug](late-commit-counts-a-record-twice.md).
