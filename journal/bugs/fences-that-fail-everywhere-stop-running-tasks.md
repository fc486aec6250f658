# A fault of `fences/` on all nodes stopped running tasks

f5-1, caused by a fix to c591417b. Found by an independent tester (a model).

**How it showed.** One open failed, its primary blamed its own uploads, and its tasks went to nodes that could not claim them.

**Cause.** [Counting swaps](node-without-manifests-keeps-its-tasks.md) took a peer's manifest for proof that it could write fences.

**Fix.** Only the swaps of manifests count, which every peer that flushes makes.

**Test.** `no_other_swap_says_anything_of_uploads`.

**Cost.** A node that alone cannot write fences keeps its tasks, which cannot be opened.
