# A restored import went on without the records that its log had lost

This is t3-2 of c591417b. Found by an independent tester (a model).

**How it showed.** A window store was backed up after its import, and restored once its changelog was trimmed. The job counted 1 of 101 records.

**Cause.** Clients let an import of rows that expire fall behind its log, and a restored one looked the same.

**Fix.** The primary refuses the drop that such a replay begins with, for every client.

**Test.** `an_import_may_fall_behind_its_log_unless_it_was_restored`.

**Cost.** The job stops until a newer backup is restored, or the store is dropped.
