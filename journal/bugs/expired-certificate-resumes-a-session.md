# An expired certificate can connect by resuming a TLS session

A lead of an independent tester (a model), from reading c591417b. It has no id.

**How it showed.** A second connection of one client was resumed, and then neither side checks a certificate. It was not tried with one that had expired.

**Cause.** rustls keeps sessions by default.

**Fix.** A node keeps none, and sends no ticket.

**Test.** `every_connection_has_its_certificates_checked`

**Cost.** Each new connection takes a full handshake.
