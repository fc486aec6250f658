# A zombie's write won where the broker had no fence

known-4 of c591417b. Found by the review of c591417b. Fixed in part.

**How it showed.** With `at_least_once`, an owner on RocksDB or with transactions counted 100 payments. The paused one woke, and logged 2. The broker also took such a record after a restart of all nodes,
after it had forgotten the id, and after a trim to the end with a restart.

**Cause.** Only [the broker](zombie-wakes-while-no-owner-runs.md) kept a zombie out. We had rejected a check by the zombie, since a pause can follow any check. But records wait in the record cache
for 30 s and in the producer for 100 ms, so without a check nearly every zombie writes.

**Fix.**

- The producer's own thread checks `Membership` just before it writes to a socket. If the stream thread has stood still for a third of its session timeout or poll interval, by either clock, it asks the group.
  A former member's producer closes with all that it has buffered. Asking all the time would cost a description of the whole group for each thread.
- Each owner saves its producer id and epoch in Kafka, beside the checkpoints, and then confirms its membership. The next keeps that id if its own epoch is higher. A copy of the bucket issues no higher one, and so gets another id.
  The review proposed to keep the id in the bucket, but a copy has that too.

**Test.** `BrokerFenceTest.soItIsIfItsSuccessorIsOnRocksDbOrHasTransactions` and `ownersKeepTheirProducerIdThroughARestartOfAllNodes`; `FenceGapsTest.whatAZombieHasBufferedStaysWithItThoughTheBrokerKnowsNoSuccessor`.
The first fix hides the broker's fence from the older tests, so `soItIsIfTheZombieTakesItselfForAMember` goes without it.

**Cost.** Three more requests for each open without transactions. After a stall, changelog records wait for the group's coordinator. One more private field of Kafka's producer is used.

**Left open.** Both fences must fail now. The thread's fails for a request that has passed the check, as one that waits in the network, and for a thread that runs on while it is cut off from the coordinator alone.
The broker's fails in the cases of that entry, but for the restart. No client can call a request back, and only a record of the successor's, under the same id, makes a broker refuse it.
For a zombie on RocksDB nothing of ours runs. `FenceGapsTest` and `ZombieTest` keep their expected failures for these.

The review's other two fixes were not built. To log a row again after an open cannot help, since the trim and the restart need no open between them and the zombie's record.
To stop a replay that finds only a zombie's record gives no row back, and a key that only the zombie wrote looks the same.
