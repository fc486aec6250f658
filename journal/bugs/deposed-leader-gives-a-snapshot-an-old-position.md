# A deposed leader could give a Rust job's snapshot an old position, and a checkpoint an old end

Two leads of an independent tester (a model), by reading.

**How it showed.** In the tests, a stopped task's snapshot had its last rows and an earlier position, so a clone would count input twice. And an owner renewed its checkpoint for an offset that it had long passed,
so a backup from there would pass for one that lacks no forgotten delete.

**Cause.** Both took a partition's end from the admin client, which may ask a deposed leader.

**Fix.** A position [tells how far the changelogs had come](rust-task-skips-records-after-a-stale-open.md). If a store has a later record, the snapshot cannot be cloned. A checkpoint is for no less than its owner has committed.

**Test.** `nor_does_it_give_a_snapshot_an_old_position`, `no_checkpoint_is_renewed_for_the_end_that_a_deposed_leader_gives`.

**Cost.** A snapshot at rest reads each position twice. One that an earlier version has committed is not checked.
