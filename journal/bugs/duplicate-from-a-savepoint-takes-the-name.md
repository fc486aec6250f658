# A duplicate Flink job from an unclaimed savepoint took the name later, with old state

f2-5. Found by an independent tester (a model) in [an earlier fix](taken-name-deletes-a-flink-jobs-state.md). It was never released. Fixed.

**How it showed.** A job was started twice from one savepoint. When the first was killed, the second ran, and locked the first one's restart out.

**Cause.** A refused job no longer ends, and any restored job could take a free name.

**Fix.** Only a job that restores its own checkpoint, or claims one, takes the name after a refusal. At first each TaskManager remembered that, and so forgot it just when both jobs lost theirs. Now the JobManager does, in a global aggregate.

**Test.** `aSavepointThatItDoesNotClaimIsNoStateOfItsOwn`. The audit's second job also outlives all TaskManagers.

**Cost.** One call to the JobManager at each restart. A duplicate whose JobManager fails over forgets the refusal, and [can still take a free name](second-flink-job-takes-the-name-of-one-that-is-down.md).
