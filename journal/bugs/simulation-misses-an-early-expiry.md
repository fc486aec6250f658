# The simulation would have missed a snapshot that expired too early

This is known-65 of c591417b. Found by the review of c591417b.

**How it showed.** By reading.

**Cause.** The oracle let any snapshot with a lifetime go.

**Fix.** It may go once a node that has written the manifest has a clock past its end. Before that it must have been released: by an operator, as a failed attempt at its name, or as a restore's own copy.

**Test.** `no_seed_has_a_wrong_named_snapshot_backup_restore_or_clone`. If snapshots expire at once, seed 4000000000002 fails with "snapshot lost".

**Cost.** None.
