# With `at_least_once`, one task's failed output lost another task's writes

Found by a tester who was trying to break the fix of [skipped input](input-is-skipped-after-a-failed-send.md). Fixed.

**How it showed.** Only one of a thread's four tasks had output, and its broker was paused for longer than `delivery.timeout.ms`. The others committed input whose rows were in neither their stores nor their changelogs:
a few in each run, and with the record cache over a hundred. RocksDB's changelogs lacked records too, but its stores mostly had the rows.

**Cause.** Streams keeps one failure for each thread, and throws it from the next send of any task. That task drops the record in hand, or the rest of its cache's flush. Streams then commits every task but the one whose send has failed.

**Fix.** After any failed send, that commit is refused, and the thread gives its tasks up.

**Test.** `RevivedTaskTest.anotherTaskCommitsNoInputThatTheFailureHasCutShort`.

**Cost.** The thread's other tasks repeat their input since their last commit, which [could go on for ever](failed-sends-make-a-backlog-start-over.md) until that was fixed too. Each output record has one more callback.

**At a stop.** A second tester lost one row in each of several runs by stopping the job just after the failure. If another send fails while Streams handles the first, it skips that commit, and only
the next poll gives the tasks up. A stop commits before that poll. So the commit of a stop is now refused too, if a send has failed since the last one: `norDoesItIfTheJobStopsAfterASecondFailure`.
That closes [a relative](stop-commits-input-whose-output-has-failed.md) as well.
