# A restore that said "try again" took effect

This is promises-2 of c591417b. Found by the review of c591417b.

**How it showed.** Storage stalled, the client gave `Retry`, and the write landed later.

**Cause.** As for [a drop](drop-that-says-try-again-deletes-the-rows.md).

**Fix.** Once the request has been sent, such a failure is `Reopen`. The command also says that other partitions may be restored already.

**Test.** `so_has_a_restore`.

**Cost.** A caller must repeat a restore after `Reopen` too.
