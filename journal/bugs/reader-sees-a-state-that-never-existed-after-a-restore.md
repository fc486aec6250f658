# After a restore, a reader saw a state that never existed

This is t3-1 of c591417b. Found by an independent tester (a model).

**How it showed.** On a compacted log, a reader that named a commit's offset got the row from before that commit.

**Cause.** The replay skips what log compaction has removed. Only a replay from empty kept readers out.

**Fix.** The first open after a restore raises `ready_at` to the log's end, if the log is or was compacted.

**Test.** `readers_wait_for_the_replay_after_a_restore_if_the_log_is_compacted`.

**Cost.** Readers and snapshots wait for that replay. A store that is behind for another reason still serves readers meanwhile.
