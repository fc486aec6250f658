# A node that alone could not write spares, or list, kept its tasks

t11-3. Found by an independent tester (a model).

**How it showed.** With 403 for PUTs under `spares/`, one node's tasks blocked with full tails. With failing listings, a new job's tasks never opened on it. It had no trouble in either case.

**Cause.** The meter counted only files and manifests as uploads, and only GETs as reads.

**Fix.** Spares are a third kind of upload, and a peer's proof needs all three. A listing that fails is a failed read, which peers try too.

**Test.** `uploads_fail_while_their_commits_do_though_all_other_writes_work`, `a_read_of_an_account_that_fails_is_told_once`, `a_node_that_cannot_list_a_folder_loses_its_tasks_only_if_others_can`.

**Cost.** While a listing fails, its node and that node's neighbours repeat it about once a second.
