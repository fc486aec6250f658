# A store was dropped although its changelog had been trimmed during the check

Found while trying to break `streams-4` and `client-1`. Fixed up to the drop. Open from there until the replay has begun.

**How it showed.** The check of coverage found a record for every row. Kafka trimmed some that it had already read, and the store was dropped with their only copy.

**Cause.** The check can take minutes, and nobody looked at the log's start again.

**Fix.** Both clients do so last. If it has moved, an open and an import check again, and `rebuild` fails with an error that says to retry.
Java's check also takes pages that end among deleted rows, so that a long run of those cannot time it out for ever.

**Test.** `AutomaticDropTest.soIsOneWhoseChangelogIsTrimmedWhileThatIsChecked`, `a_rebuild_drops_nothing_if_the_log_is_trimmed_while_its_coverage_is_checked`
and `DeadRowsTest.soDoesACheckOfAllKeys`.

**Cost.** A check must fit between two trims, which by default are at least 5 minutes apart. If it never does, raise the topic's retention until the job has started.

**What is left.** A record that Kafka deletes between the drop and the replay's first read is lost unnoticed. Later ones stop the replay with an error. Nothing
can keep Kafka from deleting, so a fix must keep the old store until the replay has ended, and a partition has only one manifest.
`aRowIsLostIfItsRecordIsTrimmedBetweenTheDropAndTheReplay` is the expected failure.
