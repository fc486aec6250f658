# A clone's global table had its job's later work

**Found by** an independent tester (a model), as t6-1.

**How it showed.** A job wrote a block list, and read it as a `GlobalKTable`. Its clone declined payments that the job had accepted.

**Cause.** The job did not declare the topics of its global stores.

**Fix.** It does. For those that it may write, the cut has their ends from before the snapshot. `clone` refuses if a record follows, or the job runs. So it does if the topic was made anew, which another such tester found as f11-5.

**Test.** `soIsALaterRecordOfAGlobalTableThatTheJobWrites`.

**Cost.** Such a job cannot be rolled back past a write to that topic. A job on the earlier client declares no outputs, so [its snapshots need a standstill](clone-of-an-undeclared-job-is-a-guess.md).

The first fix of f11-5 refused every such clone: the cut's last step gave each input its topic's id, and cleared that of a global table. `CloneCutTest` showed it.
