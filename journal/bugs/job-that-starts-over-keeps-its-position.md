# A Rust job that was started over kept its old input position, and skipped all input below it

Found by a tester of the Rust client. Fixed.

**How it showed.** A job was killed in a transaction. Its changelogs were made anew and its stores dropped, as the guide says. It started with empty stores and its old position, and with no error.

**Cause.** A position ends with its topics only if the new ones were never written. But the old transaction's abort marker goes to a topic by its name, and so the new one ended at offset 1.

**Fix.** If all of a position's topics are gone, the new ones are read up to their first committed record. Markers and aborted records do not count.

At first every open looked up the topics that its position names. A second tester removed a store from a job, and its right on that topic, and no task could open. They are now looked up only if the task's own changelogs are new and have no record.

**Test.** `so_it_does_if_it_was_killed_in_a_transaction`. The case with ACLs is checked only by that tester's script, since our tests' Kafka client cannot make any.

**Cost.** One read of each changelog, if the position names none of them. If the topic of positions was deleted too, that marker still makes the open say that its position is lost, until `none` is written there.
