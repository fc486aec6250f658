# An idle Rust owner's last commit never reached a store whose drop was undone over a minute later

Found by a tester of the core. Fixed.

**How it showed.** A store was dropped under an idle owner with a tail, and restored from a backup 90 s later. `verify` passed, but a reader that named the last commit waited. Nothing was lost.

**Cause.** [The catch-up](last-commit-misses-a-rebuilt-store.md) gave a dropped store up after six looks.

**Fix.** It goes on looking for as long as the job keeps the task, as it does for a corrupt manifest.

**Test.** `so_it_does_if_the_store_was_dropped_for_an_hour_before_that`.

**Cost.** Such a task asks a node and the log once every 10 s.
