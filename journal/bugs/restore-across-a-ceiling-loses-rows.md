# A restore across a timestamp ceiling lost rows

This is backup-15 of c591417b. Found by the review of c591417b.

**How it showed.** A bad timestamp expired rows, a snapshot was taken, and a rebuild with a ceiling brought them back. A restore of that snapshot lost them for good.

**Cause.** The restore gave the present ceiling to rows that were made without it.

**Fix.** It refuses unless the snapshot has the store's ceiling, or its stream time is not above that. Our first fix also refused one that had an earlier ceiling, as an independent tester (a model) found (f4-10).

**Test.** `a_snapshot_is_refused_if_a_later_ceiling_would_have_changed_its_rows`, `a_snapshot_from_between_two_ceilings_is_restored_if_the_second_changes_none_of_its_rows`.

**Cost.** Such a snapshot can be restored only after a drop.
