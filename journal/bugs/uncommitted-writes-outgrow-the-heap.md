# With much direct memory, uncommitted writes filled the heap

Lead 3 of the report streams of c591417b, and t2-14. Found by the review of c591417b, and by an independent tester (a model). Fixed.

**How it showed.** A job had a heap of 160 MiB, `tidemark.memory.bytes` of 2 GiB, and a backlog that wrote 300 MB within one commit interval. It died of `OutOfMemoryError`, with no output.

**Cause.** Those writes are on the heap, but their limits went by the direct memory alone.

**Fix.** For both limits that memory counts only up to half the heap. The same job then gave all 6,000 outputs.

**Test.** `soItDoesWithMoreDirectMemoryThanHalfTheHeap`.

**Cost.** One record or punctuation whose writes take over half the heap now stops the job, with a clear error.
