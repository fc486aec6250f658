# A clone emitted every closed window again

**Found by** the review of c591417b, as backup-2 of c591417b.

**How it showed.** A job with `groupBy` emitted on close. Its clone emitted all windows that the store retained.

**Cause.** Offsets of repartition topics were left out, and with them the metadata in which Streams keeps the last emission and the stream time.

**Fix.** `clone` makes those topics, and commits offset 0 with the snapshot's metadata.

**Test.** `aCloneEmitsNoWindowAgainBehindARepartitionTopic`.

**Cost.** The job's repartition topics must exist, as models.
