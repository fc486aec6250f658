# A checkpoint that was pending at a crash stayed if the job was then restored by hand

f2-6. Found by an independent tester (a model). Fixed for a job that keeps its id and folder.

**How it showed.** Nine checkpoints later, the snapshots of the pending one were still there.

**Cause.** The path that a job starts from was part of its snapshots' tag, so the sweep took them for another job's. And the new checkpoint of the same number would have passed for the old one.

**Fix.** The tag is of the job's id and folder alone. A mark with the number of the checkpoint that has just completed is swept too.

**Test.** `aRestoreByHandReleasesWhatWasPendingUnderTheSameNumber`.

**Cost.** None. Under a new job id they [still stay](job-managers-crash-leaves-snapshots.md).
