# `restore --from` mended a running Flink job only until its next checkpoint

This is t9-4. Found by an independent tester (a model).

**How it showed.** A file was corrupt, and the job was not reading it. The restore copied it in and succeeded. Each later checkpoint had the corrupt file again, and could not be restored.

**Cause.** A copy replaced damaged files only in snapshots. A store with a log then goes back to one, but a store without a log keeps its runs.

**Fix.** There the copy replaces them in the runs too, in the same manifest. Flushes and compactions hold on to the old runs, so the primary then steps down, and claims the partition anew. The job runs on.

**Test.** `a_copy_mends_the_rows_of_a_running_job_without_a_log_and_so_its_next_snapshots`.

**Cost.** One claim, after which the owner sends its tail again.
