# A list that the job no longer used kept its savepoint from being restored

state-17 of c591417b. Found by the review of c591417b. Fixed.

**How it showed.** A class that Kryo writes had changed. The restore failed with an `EOFException`.

**Cause.** Each element was deserialized to find its end.

**Fix.** From the first failure on, a list is cut at every byte that could be a delimiter, and its schema is marked. A later savepoint joins the same bytes.

**Test.** `aListThatCannotBeReadIsKeptAsItIsUnlessTheJobRegistersIt`.

**Cost.** A job that registers such a state fails, with its name, until it restores a savepoint with classes that read it.
