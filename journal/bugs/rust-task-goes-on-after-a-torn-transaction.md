# After Kafka had torn a transaction, a Rust task went on with wrong rows

Found by the verification of 30b3ca48. Fixed, but for a commit that is aborted in every partition.

**How it showed.** A real broker wrote an abort marker in one partition of a commit. With that marker in the topic of positions, 3 inputs counted as 4. With it in the changelog, before the segment was applied, they counted as 2.
There was no error, and `verify` found nothing. If the store had the aborted rows, `rebuild` dropped them.

**Cause.** Only Kafka's markers tied the changelogs to the position. [The Streams client's checks](torn-transaction-counts-input-twice.md) had no counterpart.

**Fix.** [Each transaction names the one before](../torn-transactions.md). The next owner takes an aborted position whose rows are committed, and stops where no state is right. That also covers [a lone broker's lost markers](lone-broker-loses-a-transactions-markers.md), whichever marker then decides the transaction.

**Test.** The cases of `tests/kafka/torn.rs`. Six fail without the fix. `a_sound_job_never_stops` has aborts, zombies, a repeated marker and log compaction.

**Cost.** No measurable time for a commit, or for an open without a replay. An open with a long replay takes a quarter longer.

**Left open.** If every partition aborts a confirmed commit, the log shows an ordinary abort, while the stores have its rows. `a_commit_that_is_aborted_in_every_partition_counts_once` is expected to fail.
