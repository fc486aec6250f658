# Reads of the largest rows take a node that is full of partitions past `--memory`
Found by a developer who was attacking a node's memory anew. Fixed, but [not beside every flood](large-rows-and-a-flood-pass-memory.md).

**How it showed.** A `write` token opened partitions on a node of 128 MiB until it refused more. Scans of rows of 8 MiB then took it to 134 and 136. An honest job beside them got right answers.

**Cause.** One request at a time may overdraw the ledger, by 24 MiB for such a range, and its reply is then encoded. The reserve and the margin are meant to take that.
But partitions could keep half of the reserve, and unlike caches they do not shrink. And the next request overdrew while the last reply and its encoding were still in memory.

**Fix.** A node keeps only [so many replicas](../../docs/configuration.md#memory), and with [their files](many-files-take-a-node-past-memory.md) those leave the reserve free. A count tells them from a flood that passes, which
[a measurement could not](../memory-holes.md#what-failed). Jobs share the replicas as before. An overdraft of over a quarter of the reserve first waits for the ledger to recover, but for half a second at most, so no row becomes unreadable.

With 1,000 written partitions, as many files as it takes and eight such scans at once, a node of 128 MiB now reaches 115 to 122. With limits a fifth to a third higher, and without that wait, it reached 137.

**Test.** `ranges_of_the_largest_rows_keep_a_node_that_is_full_of_partitions_within_its_memory`, on a real process, which reached 131 MiB without the fix. It replaces a test that filled the ledger by hand.
Also `a_node_keeps_only_so_many_replicas_and_another_job_gets_its_share_of_those` and `a_huge_overdraft_waits_a_little_for_the_reply_before_it_to_leave`.

**Cost.** A node of 128 MiB keeps 1,024 replicas, where it took 3,700 empty ones, and one of 1 GiB 24,000. While a small node is short of memory, it may answer only two reads a second of rows of several MiB.
