# `status` advises a rebuild of a store that has no log

t9-6 of c591417b. Found by an independent tester (a model).

**How it showed.** For a corrupt file of a Flink store it said "rebuild its partition", which `rebuild` refuses.

**Cause.** A node's report did not say whether the object's partition has a log.

**Fix.** It does, and the finding then says to restore a snapshot from a backup.

**Test.** `verify_checks_the_files_of_a_store_without_a_log_and_rebuild_refuses_it`

**Cost.** A field in the protocol.
