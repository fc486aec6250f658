# A host name that did not resolve for some seconds deleted a Flink job's state

flink-2 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A TaskManager started during an outage of the nodes and their name. The job failed for good within 5 s.

**Cause.** The backend told Flink not to restart after any bad setting or `INVALID` at an open. Flink then discards the job's checkpoints.

**Fix.** [No error ends a job](../flink-failures.md).

**Test.** `TestJob.assertFails` now checks of every error that Flink would restart the job. `aJobWithoutTlsIsToldThatTheNodeUsesIt` takes the same path as an unknown host.

**Cost.** A mistyped host restarts the job for ever, with the cause.
