# A waiting Flink job took a healthy one's name when a node restarted

flink-6 of c591417b, and lead 5 of its report. Found by the review of c591417b. Fixed.

**How it showed.** The only node was down for 3 s, and the first job was then refused.

**Cause.** A node forgets its locks, and the time without answers counted as time in which the name was free. A job that had once seen another holder also never renewed again.

**Fix.** A slow answer counts for at most 300 ms. A job that was refused needs the name free for a lock's whole lifetime. Renewals go on under the same rule.

**Test.** `aWaitingJobDoesNotGetANameThatANodeHasForgottenForSomeSeconds`, `aRunningJobGetsItsNameBackFromOneThatTookItAndDied`.

**Cost.** A job that has waited starts 10 s after the first has ended, and not 2 s.
