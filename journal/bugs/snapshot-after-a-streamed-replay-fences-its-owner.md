# A snapshot after a streamed replay fenced its only owner

This is core-7 of c591417b. Found by the review of c591417b.

**How it showed.** It failed with "does not follow the partition's last one".

**Cause.** The end of a streamed replay made a new `Partition`, without the id of the last snapshot.

**Fix.** `Partition::new` takes that id.

**Test.** `a_snapshot_follows_the_last_one_after_a_replay_that_has_streamed`.

**Cost.** None.
