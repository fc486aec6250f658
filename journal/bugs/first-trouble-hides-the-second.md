# A node in trouble kept the next from being judged

cluster-7 of c591417b. Found by the review of c591417b.

**How it showed.** Of three nodes one was slow. A second became unreachable, or lost storage, and kept its tasks.

**Cause.** The slow node was the yardstick, and its vote tied with the sound one's.

**Fix.** A node is unreachable if no watcher reaches it, and one of them is in working order. For storage, [one witness is enough](zones-fault-is-nobodys-trouble.md).

**Test.** `a_slow_node_does_not_keep_an_unreachable_one_from_losing_its_tasks`, `a_node_with_slow_storage_does_not_keep_one_with_slower_from_losing_its_tasks`.

**Cost.** None.
