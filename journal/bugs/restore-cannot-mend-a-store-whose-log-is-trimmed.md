# `restore --from` could not mend a file once the log was trimmed past the backup

This is t11-5. Found by an independent tester (a model).

**How it showed.** An old file was damaged, the backup had it, and the log was trimmed. The restore succeeded. The next open put the later rows back, with the damaged file.

**Cause.** A copy mended the present rows [only without a log](restore-mends-a-running-job-only-until-its-next-checkpoint.md), as if a restore replaced them for good.

**Fix.** It mends them in any store, and the predecessor too. The check of those files now goes by the offer. By its list of files, each compaction of a running job would have started it over.

**Test.** `it_mends_the_later_rows_that_a_restore_keeps_in_case_the_log_is_trimmed`. No test has a compaction during that check.

**Cost.** A restore first reads the files that the store shares with the backup. If one is damaged, the partition is claimed once more.
