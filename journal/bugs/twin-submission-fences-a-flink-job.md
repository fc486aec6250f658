# One submission on two Flink clusters was not refused, and the jobs fenced each other

A lead of an independent tester (a model), which we then showed on real processes. Fixed in part.

**How it showed.** A job with a fixed id was started on a second Flink cluster, with the same folder and savepoint. The first restarted seven times in a minute. No read was wrong.

**Cause.** The lock's holder was made of those three alone, so each job took the other for itself.

**Fix.** The holder also has the Flink cluster, as the job's configuration names it: its id and folder for high availability, or else its addresses. Flink stores that configuration with the job, so a failover keeps it. The tag in checkpoints is unchanged.

**Test.** `soIsTheSameSubmissionToAnotherFlinkCluster`, `withHighAvailabilityAJobKeepsItsNameAtANewAddress`.

**Cost.** A job with a fixed id that is submitted again at another address waits for its predecessor's lock, as one with a new id does.

**Left open.** Two clusters that call their JobManagers the same: `aTwinWithTheSameIdAndAddressesFencesTheFirstJob`. A random number for each JobManager would tell them apart, but one that restarts would then be refused by its own TaskManagers, which keep the old lock until their heartbeats time out. We did not build that.
