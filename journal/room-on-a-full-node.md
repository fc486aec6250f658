# Room on a full node

**The problem.** Four bugs had one cause: known-23, known-24, known-28 and known-40 of c591417b. A node of 128 MiB took 1,024 replicas and 13,000 files, and then rested at 95 to 111 MiB.
But three things can be refused only for a while, and may come at once: a read of the largest row (16 MiB), a message of the largest size (16 MiB), and requests that wait (6 MiB).

| option | what came of it |
| --- | --- |
| Huge reads and large messages take turns, and the read evicts connections. | [The earlier fix](bugs/large-rows-and-a-flood-pass-memory.md). A node still reached 134 MiB, honest readers evicted each other, and small scans waited for 30 s. |
| Refuse a `--memory` under 160 MiB. | Not built: it stops small nodes with few partitions, which have no such bug. |
| Admit fewer replicas and files. | Chosen. The limits begin 28 and 32 MiB later, and the turns are deleted. |

**The test** fills a real node with written partitions and with files until it refuses both. Then eight scans of 8 MiB rows, unfinished messages of 16 MiB and waiting reads run for 8 s, while another job writes to a partition of 900 files.
Before the fix it never got that far, since the full node refused or cut off a write for two minutes. In one run of a debug build, with limits of 204 and 1,024 replicas:

| `--memory` | with its partitions | at the peak | the other job's segments that were refused |
| --- | --- | --- | --- |
| 128 MiB | 77 MiB | 120 MiB | 8 of 80 |
| 160 MiB | 87 MiB | 143 MiB | 2 of 80 |

It is `large_rows_and_floods_neither_take_the_smallest_node_past_its_memory_nor_stop_a_writer`, and replaces two expected failures that set the ledger by hand to a state which the limits now rule out.
Two older tests that need 1,000 partitions now run on 160 MiB, and with the lower counts on 128.

**The cost.** A node of 128 MiB keeps 307 replicas and 7,000 files. One of 1 GiB loses 3% of both.

An independent tester (a model) found the new test weaker in two ways. It does not check that a large row is read during the flood, and it lets 20 of 80 segments be refused, where the test that it replaces allowed none.
