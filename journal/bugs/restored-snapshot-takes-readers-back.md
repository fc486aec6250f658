# A restored snapshot took external readers back to old rows

This is backup-5 of c591417b. Found by the review of c591417b.

**How it showed.** `restore --from` of an older snapshot, into a store without a log, made it the one that readers got.

**Cause.** Every copy was marked complete, and put last.

**Fix.** A copy keeps the mark that it had, and takes its place by epoch and offset. Our first fix dropped the mark. An independent tester (a model) showed that readers then got older rows after an open at that snapshot (f1-4).

**Test.** `a_copy_of_an_older_snapshot_does_not_take_external_readers_back`.

**Cost.** A snapshot that was backed up before its mark comes back unmarked.
