# Reads of the largest rows and a flood together take a full node past `--memory`

Found by a tester who was trying to break [the limits on replicas](large-rows-take-a-full-node-past-memory.md). The first fix left [another flood](#what-was-left).

**How it showed.** One job filled a node of 128 MiB with 1,038 written partitions. Its `read` token then sent eight scans of rows of 8 MiB, reads that wait and unfinished messages, all at once.
The node reached 138 to 140 MiB, and came back by itself. Scans alone took it to 126, and the same attack on a node without the partitions to 109. An honest job beside it got right answers.

**Cause.** Such a node rests at 95 to 111 MiB. Three things each counted on the little that was left: requests that wait, one message of the largest size, and a scan's overdraft of 24 MiB.
Job and store names of 249 bytes added about 10 MiB that no limit counted.

**Fix.**

- A range lets go of its blocks before it copies its page. So it holds a huge row twice, and not three times.
- If there is no room for both, a read of a huge row and large messages take turns. The read gives them 2 s to finish, and then has connections evicted until their buffers fit beside it. It is never refused.
- Requests that wait leave 20 MiB of a small node's reserve, where they left 12.
- Names count in the limits on replicas and files, as far as a job's and a store's have over 128 bytes together. A file's path no longer has twice the room that it needs.

The highest resident size in MiB, in a release build on a busy machine. Each cell is over the tester's flood and up to four others, of 8 s each.

| names | disk cache | before | after |
| --- | --- | --- | --- |
| short | no | 129 to 137 | 114 to 126 |
| short | yes | not run | 115 to 126 |
| 249 bytes | no | 131 to 139 | 115 to 123 |
| 249 bytes | yes | 132 to 134 | 118 to 125 |

That leaves only 2 MiB. It is a measurement, and no proof: a flood still reaches the backstop now and then.

**What failed.** Without the turns the node reached 131, and without the last change to requests that wait 129. Earlier, we refused an overdraft that would pass the margin, which made the rows
unreadable for good on a node with long names. And we stopped at 500 partitions, which still let it reach 135.

**Test.** `a_range_of_the_largest_row_stays_within_the_margin_beside_buffers_that_are_evicted`.
Also `a_huge_loan_limits_connections_before_any_flood_has_begun`, `an_unfinished_message_gives_way_to_the_ledgers_limit_on_connections`, `requests_that_wait_on_a_small_node_leave_room_for_the_largest_row`,
`a_range_holds_the_largest_row_only_twice_at_once`, `a_node_keeps_fewer_replicas_whose_names_are_long` and `a_file_counts_for_more_only_if_its_names_are_long`. No test runs the whole attack on a real process.

**Cost.** On a small node that is nearly full of partitions, reads of rows of over 3 MiB go one at a time, and each waits 0.5 to 2.5 s. One took 0.7 s, where it took 0.2, and up to 30 s behind an attacker's.
They go one at a time on a node of 128 MiB that is only half full, too.
It evicts a large message that is slower than that, or that begins while it runs, even an honest one. So two readers of the largest rows, on links of under 32 Mbit/s, can keep evicting each other's replies.

A node of under 640 MiB refuses a burst of requests that wait up to 8 MiB sooner. With the longest names one of 128 MiB keeps 762 replicas, and not 1,038, and about a fifth fewer files.
So several jobs with such names, which had filled it with files under an earlier build, may need more memory to load them all.

A tester measured more of this cost. From 600 partitions, two readers of rows of 8 MiB at 24 Mbit/s had no success in 64 to 98 tries, where the earlier build had one. On a full node, a reader of rows of 4 MiB evicted a writer at 10 Mbit/s
in 4 of 6 tries, and never before. And [other scans wait longer](small-scans-wait-behind-huge-reads.md).

## What was left

That tester took a full node without a disk to between 128 and 134 MiB in seven rounds. Its flood really sends all but a byte of each message of 16 MiB, and its reads that wait have a token of their own. With a disk it reached 124.
By reading, the limit on connections ends before a reply is encoded, and the next read sets it only half a second later. Nothing more was tried.

That is known-28 of c591417b. [Lower limits](../room-on-a-full-node.md) fixed it, and replaced the turns.
