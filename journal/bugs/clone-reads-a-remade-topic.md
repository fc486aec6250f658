# A clone took an old offset into a new topic

**Found by** the review of c591417b, as backup-10 of c591417b.

**How it showed.** The input was deleted and made anew. The clone skipped its first 100 records.

**Cause.** A cut named topics, and not their ids.

**Fix.** Cuts have the ids from format 3 on, and `clone` compares them.

**Test.** `an_input_that_was_made_anew_is_refused`.

**Cost.** A Streams job cannot be cloned onto a mirror of its input. Earlier snapshots have no ids, and are not checked.
