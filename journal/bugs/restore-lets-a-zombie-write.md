# With `at_least_once`, the broker took the record of a zombie from before a restore

t3-17 of c591417b. Found by an independent tester (a model). Fixed.

**How it showed.** An instance was frozen within a record, the store was restored, and another instance wrote the key. The first woke, and its value was the key's last record.

**Cause.** The owners' producer id changes with each 2,048 of the store's epochs, and a restore leaps over millions. So the new owner did not fence the old id.

**Fix.** A restore leaps in steps of 2^16, and the epoch's lower bits count on. The id and the producer's epoch are made of those bits alone. The leap is as random as before.

**Test.** `the_low_bits_of_the_epoch_count_on_through_a_restores_leap`, `soItIsAfterARestoreHasMadeTheStoresEpochLeap`.

**Cost.** It takes both the new nodes and the new client. After a restore, the writer's header is two bytes longer. A store that was restored before changes its id once more, when the client is upgraded.
