# A claim decoded a huge spare without asking for memory

It has no id. An independent tester (a model) saw it in the code.

**How it showed.** In a test, a small manifest was copied back over one of 76,000 files. A node that refuses to decode such a manifest decoded its spare.

**Cause.** The spare's GET was charged for its outline only, and five places then decoded all of it.

**Fix.** A claim takes that memory first, whenever the manifest is corrupt, missing or older than the spare. So does the check for a sound spare.

**Test.** `a_spare_is_not_decoded_without_the_memory_for_that`

**Cost.** Such a partition is busy until a larger node has it, as it was before the copy.
