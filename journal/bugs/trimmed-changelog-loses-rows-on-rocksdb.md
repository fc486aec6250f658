# A job whose changelog was trimmed goes back to RocksDB without those rows

t3-10 of c591417b. Found by an independent tester (a model). Open.

**How it showed.** A changelog was trimmed to the durable offset, as the manual allows. On its old configuration the job then committed a count of 1 for 101 records. The rows are still in Tidemark.

**Cause.** RocksDB is filled from the changelog alone.

**What was tried.** Nothing of ours runs in that restore, so the client cannot stop it. Nor can it log the trimmed rows again by itself: that would undo each trim. What is left is a command that logs the rows which `verify` finds no record for, while the job is stopped. It is not built. The guide now makes `verify` a step of going back.

**Test.** `aJobGoesBackToRocksDbWithTheRowsThatItsChangelogWasTrimmedOf` is expected to fail.
