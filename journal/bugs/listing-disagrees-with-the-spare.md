# Listings went by a manifest that its spare was about to correct

Found by an independent tester (a model), as two leads of f10. Another then showed that a backup was confirmed without such a partition (t9-5).

**How it showed.** After a manifest was copied back, a later snapshot was "absent" until something claimed the partition. And while writes of spares failed, a second `snapshot delete` said "has no snapshot", though a corrupt manifest then brought it back.

**Cause.** A listing read only the manifest, which may be older than the spare, or have a release that is not confirmed yet.

**Fix.** It reads the spare first. If that is later, or has a snapshot which the manifest lacks, the primary settles the two, as it does for a corrupt manifest.

**Test.** `a_later_snapshot_is_listed_right_after_a_copy`, `a_snapshot_that_a_listing_lacks_does_not_come_back_with_the_spare`.

**Cost.** One more GET for each partition whose snapshots are listed. While a release waits for its spare, that listing waits too.
