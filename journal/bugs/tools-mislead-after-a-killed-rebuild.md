# After a killed `rebuild`, `status`, `verify` and the next `rebuild` misled

Found by a tester. Fixed.

**How it showed.** No row was lost, but:

1. With the replay half done and no job running, `status` said "Nothing is wrong", while `get` and `verify` timed out.
2. If it was killed just after its drop, `verify` and `get` said "was never opened, or was dropped".
3. If the log was then trimmed ahead of the replay, a second rebuild of a Rust store put the store back, and said
   "fenced: an owner has opened the partition".

**Cause.** Nodes did not report replays, and the message did not look at whether rows were kept. The second rebuild was
refused by the applied state, and asked at once for the durable one, which did not yet show the store that was put back.

**Fix.**

1. A primary reports for how long a replay from empty has not advanced. `status` shows the trouble `unfinished replay` and a
   notice at once, and a warning after 10 s. Between the drop and the replay's open it does not list the partition at all.
2. They say that the rows are kept, and what to do.
3. A rebuild that is fenced waits until the cause is durable, as the Kafka importer does.

**Test.** `a_node_reports_for_how_long_a_replay_has_not_advanced`, `a_replay_is_worth_knowing_of_and_one_that_has_stopped_is_wrong`,
`verify_says_that_a_store_is_dropped_only_for_its_rebuild` and `a_second_rebuild_says_that_it_has_put_the_store_back`.

**Cost.** A new field, `Health.replay_idle_ms`. A replay that is alive and sends nothing for 10 s is a warning too.
