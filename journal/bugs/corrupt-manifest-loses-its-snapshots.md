# A corrupt manifest lost its snapshots

This is known-10 of c591417b. Found by the review of c591417b, among the guarantees' limits.

**How it showed.** Only a drop or a backup got past a corrupt manifest, and its snapshots went with it. Without a log they are the job's only state. A partition that lost its manifest and all files looked dropped.

**Cause.** The manifest had the only list of a snapshot's files.

**Fix.** [A spare](../spare-manifest.md) of each manifest, which the next claim puts in its place. A node that meets a corrupt manifest tells the primary, which claims again.

**Test.** `a_confirmed_snapshot_outlives_a_corrupt_manifest`, `a_job_without_a_log_goes_on_from_its_snapshot_though_its_manifest_is_corrupt_or_missing`, `a_partition_that_loses_its_manifest_and_all_its_files_does_not_look_dropped`.
The simulation now excuses a lost snapshot only if the spare was lost too. The older tests of a corrupt manifest corrupt both.

**Cost.** One more PUT for each manifest. It needs format 3.
