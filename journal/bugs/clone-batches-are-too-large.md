# Every clone failed with "Message size too large"

**Found by** the review of c591417b, as backup-23 of c591417b.

**How it showed.** The changelog had a `max.message.bytes` of 256 KiB.

**Cause.** The command's batches had up to 1 MB.

**Fix.** They have at most half of the topic's limit.

**Test.** `a_clones_batches_fit_its_changelogs_limit`.

**Cost.** Batches are 500 kB by default. That was not timed.
