# `clone` does not see that a job with `group.protocol=streams` is running

Found while fixing [clones of undeclared jobs](clone-of-an-undeclared-job-is-a-guess.md). **Open.**

**How it shows.** A job writes a topic that it reads, as an input or as a global table. `clone` refuses if that topic has a record after the snapshot, or if the job runs. With this protocol it passes a job that runs
and has written none yet. If the job then writes one, its clone reads it. The same goes for the standstill of a job that has declared nothing.

**Cause.** Only the request `StreamsGroupDescribe` shows such a group's members, and librdkafka 2.16 lacks it. Its list of groups leaves those out.

**Why it stays.** These were weighed, and none was built:

- Kafka refuses a stranger's commit while a group has members. But if it takes that commit, it may move the offset of a job that has just started.
- To refuse every group that librdkafka cannot describe would take the rollback from stopped jobs too.
- To send that request ourselves takes a second Kafka client, with TLS and SASL.

No check can keep the job from starting after the command either. The manual's first step of a rollback is to stop it.

**Test.** `norIsSuchAJobClonedWhileItRuns` is expected to fail with that protocol.
