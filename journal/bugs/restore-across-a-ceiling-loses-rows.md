# A restore across a timestamp ceiling lost rows

This is backup-15 of c591417b. Found by the review of c591417b.

**How it showed.** A bad timestamp expired rows, a snapshot was taken, and a rebuild with a ceiling brought them back. A restore of that snapshot lost them for good.

**Cause.** The restore gave the present ceiling to rows that were made without it.

**Fix.** It refuses unless the snapshot has the store's ceiling, or has none and its stream time is not above that.

An independent tester (a model) found that this also refuses a sound snapshot with an earlier ceiling (f4-10), so we allowed those. Another then lost 101 of 102 rows by one whose ceiling had been too low (f7-1). The metadata cannot tell the two apart, so the refusal is back. It spares the two cases that the metadata does decide: the snapshot's ceiling was the higher one, or all rows from below the store's ceiling have expired anyway.
The rest turns on whether a record lies between the two ceilings. Only the log has that. If it still has all those records, `rebuild` mends the store, and if not, no reading of it can decide.

**Test.** `a_snapshot_is_refused_if_a_later_ceiling_would_have_changed_its_rows`, `a_snapshot_from_between_two_ceilings_is_refused`,
`a_snapshot_with_an_earlier_ceiling_is_restored_if_the_later_one_changes_none_of_its_rows`, `a_lower_ceiling_does_no_harm_once_the_rows_that_it_has_dated_are_expired_anyway`.

**Cost.** For one retention after a higher ceiling, such a snapshot can be restored only after a drop.
