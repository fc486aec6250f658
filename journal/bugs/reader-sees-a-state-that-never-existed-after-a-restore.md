# After a restore, a reader saw a state that never existed

This is t3-1 of c591417b. Found by an independent tester (a model).

**How it showed.** On a compacted log, a reader that named a commit's offset got the row from before that commit.

**Cause.** The replay skips what log compaction has removed. Only a replay from empty kept readers out.

**Fix.** The first open after a restore raises `ready_at` to the log's end, if the log is or was compacted.

**Test.** `readers_wait_for_the_replay_after_a_restore_if_the_log_is_compacted`.

**Cost.** Readers and snapshots wait for that replay.

## A store that is behind for another reason

A crash of both its owner and its primary leaves the same replay, and so does an import that was stopped.

**Fix.** From format 3 on, each open that finds a store behind a compacted log notes the log's end (`catch_up_end`). The first segment that stops short of it raises `ready_at`.
To raise that at the open would lock readers out of sound rows if the owner then stops. A note in memory would not outlast a failover.

**Test.** `so_they_do_once_any_other_replay_has_begun_even_on_another_primary`.

**Cost.** Readers and snapshots wait for such a replay once it has begun, and for the next owner if it is cut short.

**Open.** Formats 1 and 2 have no field for that note, and keep the bug until `tidemark raise-format`. Neither of the two ways above was built for them.
The first would also refuse `snapshot create` for a job whose open has stopped, which is when an operator needs it. `readers_wait_for_any_replay_of_a_compacted_log_below_format_3_too` is expected to fail.

**Beside c591417b.** `scripts/upgrade` with its binary checked 2.1 million operations of its client, on nodes of both versions and then in format 3, with no violation.
