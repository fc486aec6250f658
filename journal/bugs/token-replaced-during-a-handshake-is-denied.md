# A job ended if its token was replaced while a new connection stalled

Found by a tester of the core. Fixed.

**How it showed.** A link stalled for 3 s during a rotation in the documented order. A Kafka Streams job died with "this node does not know the token", and a Rust task failed with `Denied`. The file had a good token. Nothing was lost.

**Cause.** Both clients read the token when they begin to connect, and took a denial at the stream's opening for final. By then that token had been replaced and revoked.

**Fix.** After such a denial they read the file again. If it has another token, the stream only counts as lost.

**Test.** `a_token_that_is_replaced_while_a_connection_stalls_is_not_denied`, and `CredentialsTest.butNotIfItWasReplacedWhileTheConnectionWasMade`.

**Cost.** The files are read once more for each denial.
