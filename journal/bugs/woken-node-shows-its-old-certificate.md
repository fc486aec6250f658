# A node that woke from a pause showed its old certificate

f5-6 of c591417b. Found by an independent tester (a model).

**How it showed.** The authority was replaced during the pause, and a waiting command failed.

**Cause.** [Only the keyring](woken-node-denies-a-good-token.md) was waited for.

**Fix.** The certificate is too.

**Test.** `a_node_that_wakes_shows_the_certificate_that_it_got_during_its_pause`.

**Cost.** The same second, while its file system hangs.
