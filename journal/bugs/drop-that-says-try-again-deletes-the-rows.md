# A drop that said "try again" deleted the rows all the same

Found by a tester of the core. Fixed, as far as a caller can be told: the drop itself cannot be called back, and `a_drop_that_is_refused_changes_nothing` is expected to fail.

**How it showed.** Storage refused writes during `tidemark drop`. The client gave `Retry`, which means that nothing has changed, and the command printed just what it prints if no request got through.
Once storage was back, the partition was dropped. `rebuild` could so leave a tombstone that nobody filled. The command also said "stopped after 1 of 1 partition" when none was done.

**Cause.** A write to storage cannot be called back, and a reply can be lost. The client took every failure that was not final for `Retry`, also after it had sent the drop.

**Fix.** From then on such a failure is `Reopen`, as for a commit whose outcome is unknown. It says that the partition may be dropped, and to run the command again.
No node can know more, so its refusal of a drop or an open that has begun says `in_doubt`. A second tester found that missing where the claim drops a corrupt manifest.

**Why no fix can do more.** A node may die right after any answer, so the bucket alone must say whether the store is dropped. However many writes a drop takes, one of them is then the first after which it is.
If that write has no answer and storage stays away, there are two runs that look the same to the node: in one it has landed, and in the other it never will. So a refusal is wrong in the first, and a success in the second.

- To undo the drop takes another write, which storage does not take either. To make it count only once it is confirmed moves the same doubt to that write.
- The node could stop trying once it has refused. The test would then pass, since its write never reaches storage, but a write that has landed would not be called back.
- The node could say nothing until it knows. The caller's own timeout then leaves the same doubt, and does not name it.

An open is the same. So the one true answer is "in doubt", which is what the node gives.

**The Rust client's open** still said `Retry` then (known-43 of c591417b), though without a log it discards rows. Now it says `Reopen` too: `and_so_has_an_open`. The commands already repeat a drop until their `--timeout`.

**Test.** `a_drop_or_a_rebuild_that_says_retry_has_changed_nothing` cuts the replies off at each step, and `a_drop_that_is_refused_after_it_has_begun_is_in_doubt` with the one after it.

**Cost.** A caller that repeats a drop or a rebuild after `Retry` must do so after `Reopen` too. The commands exit with 4 for both.
