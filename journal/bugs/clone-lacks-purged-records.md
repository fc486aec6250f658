# A clone lacked records that were purged during its snapshot

**Found by** an independent tester (a model), as t6-2.

**How it showed.** `snapshot create` was slow, and meanwhile the job started, read its repartition topic and purged it. The clone counted 509 of 524 records.

**Cause.** The command read the job's offsets first, and then found the topic empty.

**Fix.** It compares the offsets after it has looked at the topic.

**Test.** `so_is_a_record_that_the_job_reads_and_purges_at_any_step_of_the_check`.

**Cost.** One more request for each subtopology that feeds another.
