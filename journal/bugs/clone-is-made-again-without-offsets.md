# A clone that was made again counted input twice

**Found by** the review of c591417b, as backup-11 of c591417b.

**How it showed.** Its stores and group had been deleted, but not its changelog. `clone` said ready, and set no offsets. An independent tester (a model) added t3-5: a repartition topic that was left kept its records.

**Cause.** Lacking offsets were passed over if the changelog had records. Repartition topics were not looked at.

**Fix.** Either is a refusal. A clone that has its offsets and has run is said to have run. See [the design](../a-clone-reserves-its-partitions.md).

**Test.** `a_clone_is_not_made_again_over_what_it_has_written`.

**Cost.** None.
