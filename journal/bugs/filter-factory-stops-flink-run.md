# `flink run` failed for a job that sets its own factory of deserialization filters

f18-3, from [the fix of f14-3](failed-job-loses-an-earlier-jars-checkpoint.md). Found by an independent tester (a model). It was never released. Fixed.

**How it showed.** With high availability, any backend's job whose `main` called `setSerialFilterFactory` failed with "Cannot replace filter factory".

**Cause.** We set ours in every process but a TaskManager. The command `flink` runs a job's `main` before anything is deserialized.

**Fix.** Only a JobManager's entry point sets it.

**Test.** `soDoesOneThatTheAdaptiveSchedulerFailsBeforeItHasASlot` begins with that check.

**Cost.** A `MiniCluster` does without it. In application mode a `main` runs in the JobManager, and cannot set one.
