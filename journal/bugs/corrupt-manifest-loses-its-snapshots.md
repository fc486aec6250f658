# A corrupt manifest loses its snapshots

This is known-10 of c591417b. Found by the review of c591417b, among the guarantees' limits. **Open.**

**How it shows.** Only a drop or a backup gets past a corrupt manifest, and its snapshots go with it. Without a log they are the job's only state. A partition that loses its manifest and all files looks dropped.

**Cause.** The manifest has the only list of a snapshot's files, and a file has no footer by which it could be read without that.

**What was tried.** No fix was built. A second object would take a PUT before each snapshot or release is confirmed. It would have to be fenced as the manifest is, or a late write would bring a released snapshot back.
Two ways to such a manifest with no fault of storage are closed: [one with 1,025 snapshots](primary-writes-a-manifest-that-it-cannot-read.md), and one of a later format, which no drop now takes for corrupt.

**Test.** `a_confirmed_snapshot_outlives_a_corrupt_manifest` is expected to fail.
