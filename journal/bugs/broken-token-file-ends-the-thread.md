# A token file that was empty or half written ended a Kafka Streams job

Found by a tester who was replacing credentials under load. Fixed.

**How it showed.** At its next connection the job died with "this node does not know the token". With the file missing, or an empty CA file, it stalled until that was mended. Such files are to change nothing.

**Cause.** The Java client read its files for each connection, and kept nothing from the one before. The Rust client did, but took half a token for a new one.

**Fix.** The Java client keeps the last contents that were valid, and a key must be its certificate's. In both, the mere start of a generated token is not valid.

**Test.** `CredentialsTest.aFileThatIsCutShortEmptyOrMissingChangesNothing`, and `a_broken_token_or_authority_of_the_node_itself_is_reported_too`.

**Cost.** One signature for each connection with a client certificate. A token that is made by hand cannot look like the start of a generated one.
