# A Kafka Streams job died in a token's rotation if one file held both its certificate and its key

Found by a tester of the operator's tools. Fixed.

**How it showed.** The renewed certificate came as one file with its key. The job logged "Reload failed", kept its old token too, and died when that was revoked. A job that started on such a file had no valid credentials to fall back on.

**Cause.** [An earlier fix](broken-token-file-ends-the-thread.md) checks the files before it takes them. It parsed every block of the file as a certificate, while TLS looks only at those that are.

**Fix.** The check passes over whole blocks of other kinds.

**Test.** `CredentialsTest.oneFileMayHoldBothTheCertificateAndItsKey`.

**Cost.** None.
