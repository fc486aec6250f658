# A clone could not be finished once its job had made the changelog

**Found by** an independent tester (a model), as f4-6, on the first version of reserved clones.

**How it showed.** `clone` was killed, and the job was started. Each further `clone` failed with `PolicyViolation`.

**Cause.** Streams had made a compacted topic, which Kafka does not trim.

**Fix.** The command turns log compaction off until its rows are written.

**Test.** `a_clone_whose_job_has_read_input_too_early_is_refused`.

**Cost.** None.
