# A node that could write no manifest kept its tasks

promises-4 of c591417b. Found by the review of c591417b.

**How it showed.** Its PUTs under `manifests/` failed, while its lease and its files worked. No task could flush or be opened.

**Cause.** Only PUTs without a condition counted as uploads.

**Fix.** Swaps of manifests count too, and the worse kind is reported.

**Test.** `uploads_fail_while_their_commits_do_though_all_other_writes_work`.

**Cost.** A node without tasks tries no manifest, so it gets tasks again after each probation, which doubles, and they wait some seconds each time. With several buckets such a node is still not judged.
