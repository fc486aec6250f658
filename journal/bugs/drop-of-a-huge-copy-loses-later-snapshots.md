# `drop --snapshots keep` of a huge partition whose manifest was copied back lost the later snapshots

It has no id. An independent tester (a model) saw it in the code, beside [f16-3](copied-huge-partition-stops-listings.md).

**How it showed.** In a test, the copy had snapshot 1 and its spare had 1 and 2. The node could not load it. After the drop only 1 was left.

**Cause.** A drop that loads no file makes its tombstone in the claim, and only a claim for serving looked at the spare.

**Fix.** Such a drop keeps the spare's snapshots by the same rule. Without the memory to decode them it is refused.

**Test.** `neither_a_listing_nor_a_drop_passes_over_the_later_snapshots_of_such_a_copy`, `and_a_drop_that_would_lose_its_snapshots_is_refused`

**Cost.** That refusal, from about 70,000 files on 128 MiB.
