# A clone skipped or repeated input for which it had no offset

**Found by** the review of c591417b, as backup-4 and backup-9 of c591417b.

**How it showed.** With `auto.offset.reset=latest`, it skipped the first records of a quiet partition. After the offsets had expired, it counted all input twice.

**Cause.** An input partition without a committed offset was left out of the cut.

**Fix.** Each partition of each input gets a position. Without an offset, that is its start if it is empty, and otherwise an obstacle.

**Test.** `an_input_partition_without_an_offset_starts_at_its_first_record_or_is_refused`, `a_job_whose_offsets_have_expired_is_not_cloned`.

**Cost.** A job that has skipped all records of a partition cannot be cloned until it has read one. An earlier snapshot without an offset for a partition that now has records is refused.
