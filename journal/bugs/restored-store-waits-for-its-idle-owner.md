# A restored store stays at its snapshot while its owner is idle

This is known-42 of c591417b. Found by the review of c591417b, among the manual's warnings. **Fixed only for a `restore` that is given the log.**

**How it shows.** External readers get the snapshot's rows, or wait, until the task is next used.

**Cause.** An owner with no tail makes no request, so nothing tells it that it is fenced, and nodes never read the log.

**Fix.** `restore --kafka` replays the log itself, for Rust and Streams stores, if the store has stood still for 3 s. Its open names the epoch and the offset, so it yields to an owner that is at work.
It goes by an import's rules for log compaction and for zombies, but never starts over, and names each partition that it leaves behind. Without the log, the command says that idle owners must be restarted.

**Why not by default.** The released command has no address of the log, and must keep working. An idle owner could poll. But that an idle task makes no request is a tested promise, and a poll would
have nodes load the idle tasks that they now leave cold. That was not built.

**Test.** `a_restore_that_is_given_the_log_replays_it_for_an_idle_owner`. Without the log, `a_restored_store_catches_up_though_its_owner_is_idle` is expected to fail.

**Cost.** The command's replay writes no index by time, so a store that emits on close is scanned at its next open.

**Our fix shut readers out** (f15-3, found by an independent tester, a model). For a snapshot that is too old for its compacted log, the command opened the store before it found no checkpoint. Readers then waited for a replay that
never came. It now looks first: `a_restore_replays_the_log_or_leaves_the_snapshot_readable`. Such a store still waits for its owner, who can start it over.
