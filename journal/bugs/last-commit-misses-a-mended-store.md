# After a corrupt object was put back, an idle Rust owner's last commits never reached the store

Found by a tester who checked the promises. Fixed.

**How it showed.** A manifest was corrupt, or a file missing, and was put back as the guide says. `verify` passed, but the store stayed behind its log, and a reader that named the last commit waited for ever.

**Cause.** The node had refused the owner's tail as `CORRUPT`, which ends all of the task's senders. [The catch-up](last-commit-misses-a-rebuilt-store.md) ran only for a task that was fenced.

**Fix.** It also runs after `Corrupt` and `Denied`, and goes on trying while the store gives either.

**Test.** `so_it_does_if_the_manifest_was_corrupt_for_an_hour_before_that`.

**Cost.** A task that has failed so, and that its job keeps, tries to open its stores every 10 s until it can.
