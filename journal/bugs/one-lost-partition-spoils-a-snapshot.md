# One lost partition made a snapshot useless in all others

**Found by** the review of c591417b, as backup-20 of c591417b.

**How it showed.** After partition 0 lost its manifest, `restore pay/cards/1` said "has 1 of its 2 partitions", while `snapshot list` said complete.

**Cause.** The whole job was counted before the target was narrowed.

**Fix.** `backup/census` checks wholeness within the target. The list compares its count with the label's.

**Test.** `a_snapshot_that_has_lost_one_partition_still_restores_the_others`.

**Cost.** None.
