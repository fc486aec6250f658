# A refused snapshot said that nothing had changed

This is core-8 and promises-1 of c591417b. Found by the review of c591417b.

**How it showed.** `Task::snapshot` gave `Invalid`, though its commit was saved, and so did every later call.

**Cause.** The commit comes before the node is asked, and the sender passed the node's refusal on as it was.

**Fix.** While a snapshot is pending, an `Invalid` or `Denied` that ends the task becomes `Reopen`, with the reason. The Java client had the same mistake, and has the same rule.

**Test.** `a_snapshot_that_is_refused_after_its_commit_does_not_say_that_nothing_changed`, and the same in camel case.

**Cost.** A job that never releases its snapshots now keeps opening its task again. Each error says why.
