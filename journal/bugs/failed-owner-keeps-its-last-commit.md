# An idle Rust owner's last commit never reached the store once the owner had failed

Found by a tester who checked the promises, and by one who tried to break [an earlier fix](last-commit-misses-a-mended-store.md). Fixed.

**How it showed.** The log had confirmed a commit, the job made no further call, and readers waited for that commit until the next open. `status` and `verify` found nothing wrong. There were three ways:

1. All nodes restarted, and the one whose address the job was given came back 45 s after the others.
2. The job had begun a large transaction, and the log and the nodes were down for 70 s.
3. The job had begun a large transaction on Kafka, and a manifest was corrupt for 95 s.

**Cause.** Any failure of a task ended its senders, but the catch-up took over only after `Fenced`, `Corrupt` or `Denied`. The first two cases fail with `Reopen`: no seed vouches for the new cluster, or the stalled transaction cannot be aborted.
In the third, the failed owner left its transaction open. Kafka timed that out, which fences the producer, and the catch-up took it for a newer owner.

**Fix.** A failure ends the job's calls, and only a store's refusal ends the senders. They open nothing, so they fence nobody. A tail holds only confirmed records, and a store that has a newer owner refuses them.
The catch-up follows any such refusal, even if the task had failed before. A failed owner first aborts its open transaction, unless its producer has failed too.

**Test.** `the_last_commit_of_such_a_task_reaches_the_store_once_a_seed_is_back`, `an_owner_that_the_log_has_failed_still_sends_its_commits_and_no_more` and `a_failed_owners_open_transaction_does_not_end_its_catch_up`.
`and_fences_no_newer_owner` guards the other side.

**Cost.** A failed task that its job keeps goes on calling nodes until its tail is durable or refused. The job still gets the error at its next call, and must open the task again.
