# Secrets reached logs and errors

operate-5 of c591417b. Found by the review of c591417b.

**How it showed.** A SAS signature in a proxy's page, a password in an endpoint, a key or a token given in place of its path, and a Kafka password on a line with other properties were all printed. The Java client printed a token in place of a path too.

**Cause.** Text from servers and libraries, and paths, were quoted whole.

**Fix.** Each is cleaned where it enters an error. `storage/cloud/redaction.rs` puts a secret variable's name in place of its value, cuts logins and queries from URLs, and keeps only the plain words of a foreign page. A path that leads nowhere and looks like a secret is not quoted, in Rust and in Java. A Kafka value that holds a login's property is refused, and only one word of a value is ever quoted.

**Test.** `no_error_of_storage_quotes_a_signature_a_password_or_a_key`, `a_secret_in_the_wrong_place_is_not_quoted`, `aTokenInPlaceOfItsFileIsNotQuoted`.

**Cost.** Errors say less. A missing path with 32 letters and digits in a row is not named.
