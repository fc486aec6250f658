# With `group.protocol=streams`, a zombie's record won after a short stall

A lead of an independent tester (a model), which a test then showed. It was a gap in the fix of known-4.

**How it showed.** With `at_least_once` and a session timeout of 6 s on the broker, a frozen instance lost its task to one on RocksDB. It woke, and its old row became the changelog's last.

**Cause.** A thread asks the group only after a stall of a third of its session timeout. It took that from the consumer's `session.timeout.ms`, which this protocol ignores.

**Fix.** With that protocol it assumes 6 s. The broker's value needs `DescribeConfigs` on the group, and can change at any time.

**Test.** `StreamsProtocolTest.aZombieLogsNothingThoughOnlyTheBrokerKnowsItsSessionTimeout`.

**Cost.** One request to the coordinator after each stall of 2 s, for which the changelog's records wait. A broker whose session timeout is within 2 s of its heartbeat interval can still drop a thread unseen.
