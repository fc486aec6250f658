# A customer's key was ignored beside another kind of encryption

**Found by** the review of c591417b, as lead 6 of its report on operating.

**How it showed.** With `AWS_SERVER_SIDE_ENCRYPTION=AES256`, objects were written without the key that was set.

**Cause.** A key was checked only for there being some kind.

**Fix.** It must be the key's own.

**Test.** `a_setting_that_would_be_ignored_or_shown_stops_the_node`.

**Cost.** Such a node stops at its start until the unused key is removed.
