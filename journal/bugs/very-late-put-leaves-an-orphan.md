# A PUT that landed over 45 s late left its file in the bucket

Found by a tester of the core. Fixed.

**How it showed.** Storage applied some PUTs up to 100 s late. The store was dropped and its files went. Three then came back, and stayed. An idle store kept such orphans too. No answer was wrong.

**Cause.** A file whose PUT had no answer was deleted once more after 45 s. Later scans for orphans needed a flush, a claim or a node that left, and an idle or dropped store in a stable cluster has none.

**Fix.** Nothing tells a node that a PUT can no longer land, so there is no last look any more. Such a file is deleted again after 6 minutes too. Its partition is then scanned within 15 minutes, within 30, within 60 and so on.
A node that has left may have had such a PUT for any partition, so after that each node scans all of its own in the same way, dropped ones included.

A first attempt scanned without such a cause, and deleted five more times in 12 minutes. The tests that idle partitions make no requests failed it, and were left as they are.

A second tester moved tasks to a new node after such a PUT had been repeated, and their files stayed. Only the node that deleted a file had noted it. Now the one that writes it does:
`an_upload_that_had_to_be_repeated_is_noted_while_its_file_is_live`.

If all nodes were stopped and `cluster/` was deleted, nothing showed that any had left. So a node that starts on a bucket with partitions scans in the same way: `not_even_if_the_cluster_is_founded_anew`.

**Test.** `so_is_one_that_lands_minutes_later`, and `a_put_that_had_no_answer_leaves_no_file_of_a_dropped_store_however_late_it_lands` with the one after it.

**Cost.** After such a fault, an idle or dropped partition takes a listing for each scan, and a GET if it has files. That is 7 scans in the first day, and 12 in a month. A restart counts as a node that has left.
At S3's list prices, a scan of 100,000 partitions costs $0.54. Only a partition with orphans is claimed. A node keeps the name of each partition that has had such a PUT.
A node lists the manifests once more as it starts, and one that is added to a cluster scans its partitions too.
