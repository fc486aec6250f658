# A release destroyed the copy of a checkpoint in another Tidemark cluster

A lead of an independent tester (a model), which we then showed on real processes. Fixed.

**How it showed.** One session cluster had jobs of one name on two Tidemark clusters, and the second had a restored backup of the first's retained checkpoint. A job claimed a copy of its folder there. When Flink discarded that, the first cluster lost the original too. A discard of the original destroyed the copy in the same way.

**Cause.** A snapshot's path names no cluster, and a restored backup keeps it. Since [flink-4's fix](second-submission-ends-a-jobs-releases.md), a release went both to the job that took the snapshot and to the last that ran under its name. We had assumed that only one cluster could have it.

**Fix.** The JobManager notes which jobs took or restored each id. If their `tidemark.nodes` have no address in common, the delete of a path releases nothing, and the discarded checkpoint's own job releases at its nodes. High availability stores that job with the checkpoint. A cluster's id in the path would not do, since the copy has the same metadata.

**Test.** `CopiedCheckpointTest`. That a recovered claim is still known was checked only on real processes, with a JobManager's kill.

**Cost.** `flink savepoint --dispose` tells us only the paths. If jobs with disjoint addresses have used that checkpoint on this JobManager, its snapshots stay and the log says to use `tidemark snapshot delete`. That holds too if the addresses were one cluster's. If all of a cluster's addresses have changed since a job of this JobManager took the checkpoint, its disposal goes to the old ones and fails. A job with mistyped nodes that claims a checkpoint and is cancelled leaves its snapshots. Each checkpoint's entry in high availability has the job's `tidemark.*` settings, which hold no secret.
