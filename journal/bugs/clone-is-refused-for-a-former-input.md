# Every clone was refused for a topic that the job no longer read

**Found by** the review of c591417b, as backup-24 of c591417b.

**How it showed.** A former input had been trimmed past the offset that the group still had.

**Cause.** All of the group's offsets were taken for inputs.

**Fix.** A cut has only the declared inputs. See [the design](../a-cut-comes-from-the-job.md).

**Test.** `aFormerInputIsLeftOut`.

**Cost.** A job that reads by a pattern still has all its offsets counted.
