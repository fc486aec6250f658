# A restore across a timestamp ceiling lost rows

This is backup-15 of c591417b. Found by the review of c591417b.

**How it showed.** A bad timestamp expired rows, a snapshot was taken, and a rebuild with a ceiling brought them back. A restore of that snapshot lost them for good.

**Cause.** The restore gave the present ceiling to rows that were made without it.

**Fix.** It refuses unless the snapshot has the store's ceiling, or has none and its stream time is not above that.

An independent tester (a model) found that this also refuses a sound snapshot with an earlier ceiling (f4-10), so we allowed those. Another then lost 101 of 102 rows by one whose ceiling had been too low (f7-1). The metadata cannot tell the two apart, so the refusal is back.

**Test.** `a_snapshot_is_refused_if_a_later_ceiling_would_have_changed_its_rows`, `a_snapshot_from_between_two_ceilings_is_refused`.

**Cost.** Such a snapshot can be restored only after a drop.
