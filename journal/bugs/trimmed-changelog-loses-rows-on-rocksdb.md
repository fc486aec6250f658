# A job whose changelog was trimmed goes back to RocksDB without those rows

t3-10 of c591417b. Found by an independent tester (a model). Fixed for the documented way back.

**How it showed.** A changelog was trimmed to the durable offset, as the manual allows. On its old configuration the job then committed a count of 1 for 101 records. The rows are still in Tidemark.

**Cause.** RocksDB is filled from the changelog alone.

**Fix.** The way back begins with `tidemark export`, which logs each row that its changelog has no record of. See [the design](../export.md).

**Test.** `anExportGivesAJobTheRowsThatItsChangelogWasTrimmedOf`, and `export::` in `kafka_topics_serve_as_changelogs`.

**Cost.** One more command, and a job whose changelogs lack rows must stop for it. Whoever leaves it out still gets a RocksDB without those rows. No fix is possible for that: nothing of ours runs in that
restore, and a client that logged trimmed rows again by itself would undo each trim.
`aJobGoesBackToRocksDbWithTheRowsThatItsChangelogWasTrimmedOf` is its expected failure.
