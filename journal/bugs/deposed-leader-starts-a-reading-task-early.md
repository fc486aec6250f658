# A deposed leader let a task read old rows of a store that it does not write

known-11 of c591417b. Found by the review of c591417b. Fixed, but for the cases of the last section.

**How it showed.** With admin clients that get an old end, a join committed "absent" for a row that the last owner had committed and not yet sent. So it did with either guarantee.

**Cause.** The open believed the leader. [The first fix](deposed-leader-starts-a-task-early.md) needs a write, and a transaction to take the output back.

**Fix.** Each commit of input offsets has the ends of the task's changelogs in their metadata (`CommittedEnds`). A store that ends before that fails before its task's first read, the thread gives its tasks up, and the instance makes new Kafka clients. A drop changes the entry's key, so a real loss of records keeps its documented repair.

**Test.** `aTaskThatOnlyReadsWaitsForTheRowsThatItsLastOwnerHasCommitted`. It fakes the old answers. No real leader was cut off.

**Cost.** About 21 bytes for each store in each committed input offset.

**Left open.** RocksDB and earlier releases commit no ends, nor does a task that has only punctuated since its start. Ends beyond 2,048 bytes of metadata, about 90 stores in one task, are left out. `onBothEnginesATaskReadsOldRows` shows the first.

## After an owner on RocksDB

**Fix.** If no input offset names the store, the open asks through each replica of the changelog where that ends. The true leader is one of them, and knows it. An admin client that gives less is replaced.

**Test.** `soItDoesAfterAnOwnerOnRocksDb`, on two real brokers. One gets no more metadata, and goes on as the leader.

**Cost.** Each open makes one more request, and with several replicas three. A store's first open makes a consumer for each replica, and waits 3 s for one that is silent.

## With two replicas

Found as `soItDoesAfterAnOwnerOnRocksDb` failed once. The open asked no replica if only one was running, and the true leader does not count the deposed one as running. The next request could still go to that one.

**Fix.** Only a partition that has but one replica is spared the question. **Test.** The same test's second case, in which the true leader describes the topic. **Cost.** A consumer at a first open while one of two replicas is down.

That test failed once more. An end below the replicas' passed for an open transaction if the written end was right, but those two answers can come from different leaders, as while the admin client is replaced.

**Fix.** The open then asks the replicas for the last stable offset too. **Test.** In that second case the true leader now gives the written end as well. **Cost.** One more consumer for each replica, at a first open that meets an open transaction.

## A silent leader, and an offset that RocksDB left alone

An open went on if only the deposed leader had answered within 3 s. And it asked no replica if any of its task's offsets had ends, though an owner on RocksDB might have moved only the others.

**Fix.** It needs the answers of two replicas, or of the only one that runs, and waits longer each time for them (`ConfirmedExtent`). It is spared the question only if each committed offset of its task names the store.

**Test.** `anOpenWaitsForATrueLeaderThatIsSilent`, `butNotForAThirdReplicaOrOneThatTheControllerHasDropped` and `norDoesAnOffsetThatRocksDbHasLeftAsItWas`. Their brokers are fakes.

**Cost.** With two replicas, such an open waits until the controller has dropped a dead one, or for as long as a live one cannot be reached. A task asks at each open while one of its inputs has had no record since the move from RocksDB or an earlier release.

**Left open.** An owner that has written and moved no offset, as by a punctuator, unless it committed new ends with one that stayed: `anOpenLearnsTheTrueEndAfterAnOwnerThatHasMovedNoOffset`. To ask at every open would cover that, and was not built:
each failover after a broker's death would wait 3 s for each store. Nor can any question help if all the replicas that answer are cut off from the controller, which `onBothEnginesATaskReadsOldRows` stands for.

## A consumer that stays with the deposed leader

Found as `soItDoesAfterAnOwnerOnRocksDb` failed in one run of CI in five. In a loop on a busy machine, 2 of 14 runs were stuck. No answer was wrong.

**Cause.** The open had learned the true end. But the library's own consumer is made later, from any broker, and that could be the deposed leader. It answers each fetch with no records and no error, so the consumer never asked another.
Each read failed after 30 s, the thread gave its tasks up, and the next read used the same consumer.

**Fix.** A read takes a new consumer after 3 s in which its leader says that it has no more, and at once if that leader lacks the offset. The loop then passed 14 of 14, in at most 14 s.

**Test.** `aReadOfTheChangelogLeavesTheDeposedLeader` sends the first consumer to the deposed leader. **Cost.** A read that waits for an open transaction makes a consumer every 3 s.
