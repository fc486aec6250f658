# On Azure, listings that were slow now and then hid a death

operate-1 of c591417b. Found by the review of c591417b.

**How it showed.** No takeover in 43 s.

**Cause.** Azure quotes the ETag of a GET, and not that of a listing. Each change between the two ways of looking seemed a renewal.

**Fix.** The failure detector compares them without quotes.

**Test.** `listings_that_are_slow_now_and_then_and_quote_etags_otherwise_do_not_hide_a_death`.

**Cost.** None.
