# `upgrade` called stores sound that it had not checked

**Found by** the review of c591417b, as lead 3 of its report on operating.

**How it showed.** Against a log that lacked the job, it said "No partition is in doubt".

**Cause.** It passed over each store without a visible changelog, for one that the job had given up. A missing right hides a topic too.

**Fix.** It names those stores, and exits with 3 if it sees no changelog at all.

**Test.** `a_store_whose_changelog_does_not_show_is_not_called_sound`.

**Cost.** None.
