# An empty snapshot vouched for an old one

This is backup-19 of c591417b. Found by the review of c591417b.

**How it showed.** A store on a compacted log was restored to an empty snapshot, opened, and restored to an old one. A deleted row was back.

**Cause.** The empty store kept the id that all its snapshots have, and its owner noted in the log that the store of that id was empty just now.

**Fix.** A store that is restored empty gets a new id.

**Test.** `a_store_that_is_restored_empty_does_not_have_the_id_of_its_later_snapshots`.

**Cost.** None.
