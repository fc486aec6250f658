# A clone whose job had started early counted all input twice

**Found by** the review of c591417b, as backup-13 of c591417b.

**How it showed.** `clone` was killed, the job started, and its task without a store read from 0. A second `clone` kept those offsets.

**Cause.** Marks came before offsets, and with marks there any offset counted as set.

**Fix.** Offsets come first, and are set only if nothing shows that the job has run. See [the design](../a-clone-reserves-its-partitions.md).

**Test.** `a_clone_whose_job_has_read_input_too_early_is_refused`.

**Cost.** Such a clone must be made under another name.
