# Writes take a node past `--memory` once its partitions have very many files

Found by a tester who was trying to break [the charge for manifests](manifests-of-long-keys-pass-memory.md). Fixed.

**How it showed.** One honest writer filled four partitions on a node of 128 MiB, with `--file-size 4KiB`. At about 75,000 files the node passed its memory, and it was at 145 and 163 MiB when the runs ended.
With that node's own file size, so many files are 50 to 75 GB. An earlier build did the same.

**Cause.** Only a partition's first manifest and a standby's updates were charged. The files that flushes and compactions add were not, nor were the copies of the list that each commit makes.
The caches shrank to their least, and then nothing was left to give way.

**Fix.** `tree/resources/file_list_budget` counts each replica's files from its manifest, however that came about, against [a fixed part of `--memory`](../../docs/configuration.md#memory).
A measurement would not do: it cannot tell files from a flood that passes, and it differs after a restart.

- Loads stop at the limit. Segments and a standby's updates are refused as `BUSY` at three quarters of it, and unflushed rows count as the files that they will be.
- Flushes and compactions are never refused. A long compaction only commits no stage while there is no room, since a stage adds files to the manifest.
  A larger node's file counts as those that a compaction would make of it here.
- Each job has a small allowance beside the limit, so a small job goes on beside a large one.
- Standbys give way to a refused primary or move target. If there are none, the task is reported, `status` names the node, and the planner moves the slot.
- A commit's copies of a long list take a grant, and its segments wait while the ledger has no room for those.

The same writer is now held back at 11,000 files, with the node at 105 MiB and another job served. Its writes went on 4 s after a larger node had joined.

**Test.** `reads/many_files.rs` in the node's tests, from `a_flush_of_a_partition_with_a_large_manifest_needs_room` on, and `a_compaction_commits_no_stage_that_would_make_the_manifest_too_long_to_load` in the tree's.

**Cost.** A node of 128 MiB serves a fifth of the files that it could, which is 14 GB at its own file size. The limit has to leave room for [its replicas and its largest rows](large-rows-take-a-full-node-past-memory.md) at the same time.
One of 1 GiB stops at 1.5 TB, standbys included. Neither loads over a third more than that, whoever wrote it. A compaction that skips stages needs more room in the disk cache and the bucket.

**What it broke.** A tester found four stalls, which are fixed too: a full partition [could not shrink](full-partition-cannot-shrink.md) or [be replayed](replay-of-a-large-store-never-ends.md),
it [stopped other jobs](one-jobs-files-stop-other-jobs.md), and one that did not fit [could not be dropped](partition-too-large-to-load-cannot-be-dropped.md).
`ranges_of_the_largest_rows_are_right_and_within_memory_on_a_node_that_is_full_of_files` now holds the limits to `--memory` on a real process, with 1,000 written partitions.
