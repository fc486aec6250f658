# A job without a log waited for good at the limit on files

Found by the review of c591417b, as a lead.

**How it showed.** Its two retained snapshots had as many files as the node allows. Its segments were refused as `BUSY`, so it never took the next one, and never released the first. A job that retains one does not meet this.

**Cause.** At the limit, only segments that may shrink a tree are taken.

**Fix.** Those of a store without a log count as such while a snapshot has files of its own.

**Test.** `a_job_without_a_log_whose_snapshots_fill_the_node_can_write_up_to_the_next`.

**Cost.** It uses the room that is kept for shrinking. A job whose two checkpoints outgrow that too still needs a larger node.
