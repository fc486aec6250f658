# `status` said nothing of a store that a lead of 30 minutes had emptied

operate-14 of c591417b. Found by the review of c591417b.

**How it showed.** One of 101 rows was left in a store that keeps 10 minutes.

**Cause.** The lead was compared with one hour, whatever the retention.

**Fix.** It is compared with half of the retention, between a minute and an hour.

**Test.** `status_names_a_store_that_a_lead_of_under_an_hour_has_emptied`.

**Cost.** One more field in reports. A lead of under a minute is not shown.
