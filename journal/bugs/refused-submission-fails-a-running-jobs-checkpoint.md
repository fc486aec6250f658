# A refused second submission failed the running job's checkpoint

f14-1, from [the sweep at a JobManager's start](job-managers-crash-leaves-snapshots.md). Found by an independent tester (a model). It was never released. Fixed.

**How it showed.** A second cluster got the same job, with its id and folder, and was refused the name. The first job's slow checkpoint failed, and that job restarted.

**Cause.** The second JobManager took the pending checkpoint's mark for a dead JobManager's, and vetoed it.

**Fix.** A sweep without a checkpoint waits until its own tasks have the name, or nobody has.

**Test.** `aSecondSubmissionWithItsIdAndFolderFailsNothingOfARunningJob`.

**Cost.** A JobManager that exits while the old TaskManagers still hold the name sweeps nothing.
