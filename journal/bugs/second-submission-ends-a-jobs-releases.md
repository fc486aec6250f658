# A mistyped second submission ended a running Flink job's releases

flink-4 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** After 1,024 checkpoints the first job restarted for ever.

**Cause.** The JobManager kept one set of settings for each name, and each submission replaced it.

**Fix.** Settings replace others only once their job begins a checkpoint. A release goes to the nodes of the job that took the snapshot, and of the last that ran under its name, [if they have an address in common](release-reaches-another-clusters-copy.md).

**Test.** `aSecondSubmissionWithOtherNodesDoesNotEndTheFirstOnesReleases`.

**Cost.** None.
