# A release destroyed the copy of a checkpoint in another Tidemark cluster

A lead of an independent tester (a model), which we then showed on real processes. Another showed the rest (f18-1, f18-2). Fixed in part.

**How it showed.** One session cluster had jobs of one name on two Tidemark clusters, and the second had a restored backup of the first's retained checkpoint. A job claimed a copy of its folder there. When Flink discarded that, the first cluster lost the original too. A discard of the original destroyed the copy in the same way.

**Cause.** A snapshot's path names no cluster, and a restored backup keeps it. Since [flink-4's fix](second-submission-ends-a-jobs-releases.md), a release went both to the job that took the snapshot and to the last that ran under its name. We had assumed that only one cluster could have it.

**Fix.** The JobManager notes which jobs took or restored each id. If their `tidemark.nodes` have no address in common, the delete of a path releases nothing, and the discarded checkpoint's own job releases at its nodes. High availability stores that job with the checkpoint. If the taker is unknown, as after a restart, every job that has run under the name counts, and so do the JobManager's own `tidemark.nodes` (f18-1). A cluster's id in the path would not do, since the copy has the same metadata.

**Test.** `CopiedCheckpointTest`. That a recovered claim is still known was checked only on real processes, with a JobManager's kill.

**Cost.** `flink savepoint --dispose` tells us only the paths. If jobs with disjoint addresses have used that checkpoint on this JobManager, its snapshots stay and the log says to use `tidemark snapshot delete`. That holds too if the addresses were one cluster's, and after a restart for a job whose nodes are not those of `config.yaml`, even with no copy. A job with mistyped nodes that claims a checkpoint and is cancelled leaves its snapshots. Each checkpoint's entry in high availability has the job's `tidemark.*` settings, which hold no secret.

**Left open.** Both need `--dispose`, whose paths are the same for an original and its copy.

- A JobManager that knows of only one cluster releases there, even if the folder was the other's: `aJobManagerThatKnowsOnlyTheSecondClusterDisposesOfTheCopy`. Nothing that it can read tells the two folders apart. To release nothing then would make every disposal leak.
- If all of a cluster's addresses have changed since a job of this JobManager took the checkpoint, the release goes to the old ones and fails (f18-2, a leak that this fix brought): `aDisposalMissesNodesWhoseAddressesHaveAllChanged`. Nodes do not tell a client their cluster's id, so the new addresses look like the second cluster.
