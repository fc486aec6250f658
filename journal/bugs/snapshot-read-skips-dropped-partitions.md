# `get --snapshot` said "no such key" of a key that the snapshot had

**Found by** the review of c591417b, as operate-3 of c591417b.

**How it showed.** After `drop --snapshots keep` of one partition, `get` and `scan` left its part of the snapshot out.

**Cause.** They took the partitions from the present store.

**Fix.** They take them from `backup/census`, and refuse if one lacks the snapshot. `scan` also reports a gap among the present partitions, as `get` did.

**Test.** `a_read_of_a_snapshot_has_the_partitions_that_were_dropped_since`.

**Cost.** `scan` of a store with a gap in its numbers prints its rows and exits with 1.
