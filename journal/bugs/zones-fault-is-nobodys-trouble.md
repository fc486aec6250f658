# One zone's way to storage failed, and no node was judged

cluster-10 of c591417b. Found by the review of c591417b.

**How it showed.** Nine nodes had joined zone by zone. The tasks of the zone blocked for good.

**Cause.** Most neighbours had to agree, and two of each node's four were as badly off.

**Fix.** For a failure, one witness that is well is enough. Neighbours in trouble do not count toward the four, so the verdict spreads inward from the edges of a failing stretch.

The first guess for the test's bound was 20 s. When all three watchers fail together, the next member takes up to 12 s to begin watching, and 7 failing nodes of 12 took 21 s. The manual now states 30 s.

**Test.** `neighbours_that_lose_storage_or_uploads_together_all_lose_their_tasks`.

**Cost.** If storage works for one node alone, that gets all tasks. A node beside many in trouble probes them all.
