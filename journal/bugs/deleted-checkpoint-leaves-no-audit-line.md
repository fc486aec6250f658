# `snapshot delete` of a store without a log leaves no line in the audit log

t7-2 of c591417b. Found by an independent tester (a model).

**How it showed.** An operator deleted a Flink job's only saved state, and the audit log had nothing.

**Cause.** The client asks for the lesser right first, and the node took each such release for a job's own.

**Fix.** The command's request says `by_operator`, and the node logs those. The right that it takes is the same.

**Test.** `an_operators_delete_of_a_snapshot_without_a_log_has_a_line_and_a_jobs_release_has_none`

**Cost.** A field in the protocol, which older nodes ignore. A program with a token that may write can still release such snapshots with no line, as a job does.
