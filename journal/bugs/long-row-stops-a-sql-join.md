# One row of 16 KiB stopped a SQL join for good

t2-7, and lead 7 of the report on c591417b's state. Found by an independent tester (a model). Fixed.

**How it showed.** A join without a unique key met a text of 20 kB, again after each restart.

**Cause.** Flink keeps such rows as a map's keys, which were part of the row's key.

**Fix.** A key that does not fit is stored as its first 96 bytes and its SHA-256, and whole in the value. Shorter ones are as before.

**Test.** `LongMapKeysTest`.

**Cost.** Long keys with the same first 96 bytes are iterated in the order of their hashes. Flink promises no order.
