# `rebuild --retention` succeeded without its settings

Found by a tester who rebuilt a store under a running job. Fixed.

**How it showed.** The fenced owner opened the partition again before the rebuild did, and made it with its own retention. The command said that the owner was replaying it, and exited with 0.

**Cause.** When it yielded to an owner, it checked that the store had the given ceiling, but not the settings.

**Fix.** It checks both, and says to stop the job and run it again.

**Test.** `a_rebuild_fails_if_an_owner_has_made_the_store_with_other_settings`.

**Cost.** None.
