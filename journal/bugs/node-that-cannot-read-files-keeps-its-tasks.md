# A node that cannot read files keeps its tasks, which block

t5-1 of c591417b. Found by an independent tester (a model).

**How it showed.** One node's GETs of files failed, while its lease and its uploads worked. Its flushes hung, and two of six tasks made no commit beside healthy standbys.

**Cause.** Reads were judged only by those of the placement.

**Fix.** A node repeats a read of a file or a manifest that has failed, and names it in its probes. Its neighbours try the same read. If it fails four times in a row while it works for one of them, the node has the trouble `uploads_fail`.
We did not count failed GETs as we count uploads. A warm peer reads nothing, so it proves nothing, and one object that no node can read would have moved all tasks in turn.

**Test.** `a_node_that_cannot_read_a_file_loses_its_tasks_only_if_others_can`, `a_read_of_an_account_that_fails_is_told_once`.

**Cost.** Two fields in a probe. While reads fail, each node and its neighbours try one a second. A trial reads 64 KiB at most, so a fault of only larger answers is not seen.
