# Three nodes without disks did not hold their rate again after one was frozen
Bug `collapse-3`. Fixed.

**How it showed.** In `cold-cache --scale 0.12`, two nodes cannot hold the hot rows, so tasks fall behind while the third is frozen. Four minutes after it was back, the job
committed 0.85 of its rate, and tasks were 270 s behind.

**Cause.** There were five, each hidden by the one before.

1. The planner gave the node that came back the 25 busiest tasks, which made the loads even. But GETs and memory are needed for each task, and the others kept 130 each. A node also counted as
   throttled, and so as no target, if any GET was queued when it renewed its lease.
2. A move target fetched each file's index and filters before the hot set, which has most of them. So it took about two partitions a second.
3. Tasks that are behind always have reads waiting, which left background work an eighth of the GETs. Rows took all spare memory, which left room for one or two compactions. So trees stayed at
   12 runs, where each flush needs a GET, and flushes took seconds.
4. Rows that were used twice stay until their room is wanted, and prefills had added many. They counted as the working set, and so kept half the room of unflushed segments.
5. That room went to whichever segment came next. The busiest task got no more than any other, which was less than it wrote.

**Fix.** A member that stays throttled gives busy slots to those that have fewer, and only a queue that lasts a second counts. A target without a disk loads the hot set first. The rest is also only for nodes without a disk.
While a tree is at its cap, background work has half the GETs, and compactions get memory as flushes do. While segments are refused and reads have GETs to spare, the oldest rows make way. And up to four segments of
owners with full tails wait 500 ms for room.

These are all the runs, with the freeze moved to 50 s, on 8 cores of a busy machine. The seed is 2 unless it is named. Each shows how far behind the last task was, 220 to 250 s after the node's return.

| causes fixed | behind, s |
| --- | --- |
| none | 267 |
| 1, but the least busy tasks moved first | 156. An earlier run lacked CPU, and was stopped |
| the same, and 3 | 116 |
| 1, 2, and only the memory of 3 | stopped, with flushes nearly at a standstill |
| 1 to 3 | 0.3; and about 90 in a run that was stopped during its final check |
| 1 to 4 | 3.0; 0.3 with seed 1 |
| 1 to 4, and early flushes from half full (not kept) | 95 |
| all | 0.3; 0.4; 0.3 with seed 3 |

With all five, the job had caught up 90 to 105 s after the node's return. Reads still wait up to two minutes meanwhile, so the scenario's 3 s are missed as before.

**Test.** In the order of the causes: `a_member_that_comes_back_relieves_the_throttled_of_more_than_their_few_busiest_tasks` with the two tests after it, and `the_budget_is_used_up_by_a_queue_that_lasts_and_not_by_bursts`;
`a_move_target_takes_indexes_and_filters_from_the_hot_set_as_a_successor_does`; `without_a_disk_reads_that_never_stop_missing_do_not_hold_back_flushes_for_good` and
`without_a_disk_compactions_get_memory_as_flushes_do_once_a_tree_is_at_its_cap`; `hot_rows_give_refused_writers_their_room_back_unless_reads_are_short_of_gets`;
`the_segment_of_a_blocked_owner_waits_for_room_where_another_is_refused`.

**Cost.** Without a disk, one tree at its cap leaves the reads of all jobs half of the GETs, where they had seven eighths. A node whose hot rows barely fit loses some of them to writers now and then: misses took up to 55 GETs a second
while backlogs were sent, in place of 8. The waiting segments take room before those of other jobs, though within the same share. A throttled node may be relieved although the loads are even. No format changes, but a node now acts on `Backlog.blocked`.
