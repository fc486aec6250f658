# What still took a node past `--memory`?

**The decision.** Whatever a caller can multiply is counted by the most that it can hold, before it starts: a wave of lookups by its blocks, a
merge by its largest rows, a segment part by part, new partitions and GETs by their connections. Where one job's worst case is too
much, it holds keys and reads the values again. The bound now holds at the least `--memory`, 128 MiB.

**The problem.** [The ledger](memory-bound.md) learns by measuring what nobody has counted, and then it can only evict caches. So a thing
that is not counted, and that does not stop when memory is short, passes the bound. The siege had no disk cache, no tree of many runs and
no segment in parts. We read the code for such things, and wrote a test for each before its fix.

## The holes

The highest resident size in MiB, in a debug build. The tests are in `crates/cli/tests/access/memory_bound.rs`.

| what the caller does | `--memory` | before | after | the fix |
| --- | --- | --- | --- | --- |
| begins each segment with an empty part | 256 | **506** | 171 | Every part keeps to its partition's share. One beyond it is spilled, since a refusal would start the upload over. |
| sends many reads of a few ranges, on 12 runs | 256 | **433, 435** | 233 to 243 | Every wave takes permits for its blocks. Jobs take turns. |
| begins every run with a row of 8 MiB | 256 | **274**, and its writes never ended | 232 | An SST records its largest row. Merges that cannot hold one of each run hold keys. |
| leaves replies of such rows unread | 128 | **129** | 106 to 112 | One lookup may pass the ledger, and not two. |
| opens 2,000 partitions at once, on 2 busy cores | 128 | **139, 155** | within it | A job's new replicas count as 64 KiB each. |
| floods cold reads, on 2 busy cores | 128 | **132 to 142** in four runs of six | 108 to 111 | GETs under way are bounded, and not only their rate. |

The last two showed only when eight tests shared two cores of a busy machine, which made storage slow. At `d056478` all eight
passed eight times in a row like that. The nodes of 256 MiB reached 241.

**One hole needed no hostile caller.** `outage --scale 0.05 --seed 3667914552` grew by 1.3 MB a second after the wipe, to **1.61** times its memory,
and never recovered. Each read that met an SST without its filters queued a task to reload them, again after every eviction pass. The tasks took
the trees' budget, which evicted more filters. Now the eviction pass reloads them, one round at a time.

## The options

| for small blocks | |
| --- | --- |
| Count the buffers where they are allocated. | Exact, but it needs a count for the whole process, and says nothing until the memory is taken. |
| A loan for each block, as for large ones. | A lock for each block of every read. |
| Permits for each wave's worst case, until it ends. | A small node would have two or three requests at its disk. |
| **The worst case until the filters have answered, and then what is left.** | One semaphore for each wave. Its cost in CPU has not been measured. |

| for huge rows in a merge | |
| --- | --- |
| Merge fewer runs at once. | A range cannot. |
| Keep values apart from keys in the file. | A new format, and old files would still need an answer. |
| Read only the start of a row, for its key. | No checksum covers that, and a wrong key could drop a row. |
| **Read it whole, keep the key, and read it again if it is wanted.** | Twice the reads, but only where the rows would not have fitted. |

## What failed

- **Refusing new partitions as soon as the trees were at their least budget.** A flood of unread replies then kept an honest job from opening, for
  as long as it lasted. Partitions may take half of the reserve, and a job's first 16 all of it.
- **Giving needed filters 85% of the budget, and not 75%.** In `compaction-debt --scale 0.1` unflushed segments were left an eighth, and the busiest
  task blocked before compactions were even limited, for up to 53 s at a time. One run.
- **Wrong guess:** that some one thing takes the 30 MB of a small node's heap that the trees do not count. In a sampled profile no part had over 5 MB, and the
  allocator's gaps had 8. But a held-back compaction's buffers counted twice, as a grant and as measured. They now count once.

## The scenarios

On one virtual machine of 8 cores, with thin LTO. Its disk gives about 55,000 reads a second, and its host was busy at times. Disk caches were on tmpfs unless a
row says otherwise. A run marked + shared the machine with one or two others. No run had a wrong answer or lost an update. These are all runs since the leak was mended,
but for two of the wipe alone, which were steady after 11 s. Each commit stands for a build with our changes up to it, made before a rebase.

| `tidemark bench` | at | result | resident over `--memory` |
| --- | --- | --- | --- |
| `compaction-debt --scale 0.05`, seed 1536067988 | `a7d6487` | issued read p99 2.0 ms in the worst 5 s; backlog gone in 9 s | 0.86 |
| the same, a new seed + | `d056478` | 4.2 ms; 9 s | 0.87 |
| `compaction-debt --scale 0.1` + | `a7d6487` | **102 ms**; 11 s; a task paused for 25 s | 0.89 |
| | `2b31fb6` | **24 ms**; 11 s; 6 s | 0.92 |
| | `d72d780` | **46 ms**; 11 s; 22 s | 0.90 |
| `outage --scale 0.05`, seed 3667914552 + | `a7d6487` | steady 6 and 9 s after the two returns | 0.86 |
| the same, a new seed, on the disk + | `d056478` | **73** and 11 s. It had caught up after 20 s, and the control's p99 was 3 to 7 ms | 0.86 |
| `outage --scale 0.1`, on the disk + | `a7d6487` | 57 and **67** s | 0.88 |
| the same on tmpfs + | `d056478` | 21 and 20 s | 0.89 |
| `defaults --scale 0.1 --tasks 60 --node-count 4`, on the disk, three at once | `2b31fb6` | steady, with read p99 6.1, 5.8 and 6.0 ms; no needless move | 0.87, 0.86, 0.86 |
| `many --scale 0.1 --seconds 60` | `d15313e`, `a7d6487`, `d056478` | steady, with read p99 9.9, 4.8 and 7.2 ms; no idle request | 0.92 in each |
| the same on the disk | `d15313e` | **71% of its rate**, at the disk's limit | 0.92 |
| `deep --scale 0.2 --seconds 150`, on the disk + | `d056478` | steady, with read p99 6.1 ms; moved in 0.54 s | 0.95 |
| `deep --scale 0.3 --rate 33670 --seconds 200`, on the disk | `d15313e` | **77% of its rate**: each round trip waited 11 ms for the disk | 0.94 |
| `deep --scale 0.15 --rate 33670 --seconds 90` | `d15313e` | held its rate; read p99 **336 ms**, from the move; the median second's about 15 ms | 0.93 |
| `overload --scale 0.05 --rate 200000`, on the disk | `d15313e` | 37,000 payments a second, with no decline and no GET for a miss | 0.86 |
| `shapes --seed 20270105 --only 0,5,8,16,89 --load 8` | `d15313e` | all five ended, and four had read p99s of **15 to 50 ms** | up to 0.86 |
| `shapes --seed 3318900433 --draws 14 --load 30 --scale 0.5 --seconds 10`, on 6 shared cores elsewhere | `d056478` | most were overloaded, as meant; none failed | up to 0.88 |

State was only 5.3 to 6.6 times the memory that held rows in `outage`, and in `compaction-debt` at scale 0.1, where the target is 8.

## What is left

- **Nodes of 150 MB cannot hold `compaction-debt` or `outage` at scale 0.1 with ease.** Their trees get 45 to 50 MB, of which the primaries' filters want 35 to 40.
  So some are evicted, a lookup reads up to four blocks, and the busiest task is held back.
- A kind of flush work whose job is large may wait long behind other kinds while the ledger is short, since only its class is sure of a turn. We suspect that in
  the pauses above, and have not shown it.
- SSTs that were written before this do not record their largest row, so their compactions still go by the mean.
- A job that opens partitions without end leaves the trees an eighth of the memory, and other jobs 16 partitions each.

## Before, at `93d5877`

At scale 0.05 some scenarios give a node the least `--memory`, 128 MiB. It then **fails where `e916ed7` recovered**, which took over twice its smaller budget. Each ran once, with
`--scale 0.05 --cache-on-tmpfs`. In `outage` and `failover` the trees' budget fell to about 17 MB and stayed there, with filters evicted. We suspect that, and have not proved it.
No run that reached its final check had a wrong answer or a lost update. The faults have not been run on larger nodes since.

| scenario, `--seed` | `93d5877` | `e916ed7` |
| --- | --- | --- |
| `compaction-debt`, 1536067988 | **the rate fell to 0, and the run ended** on a refusal for request memory | held its rate |
| `outage`, 3667914552 | **never steady again**; resident size **1.24** times `--memory` | steady in 6 s |
| `failover`, 46609071 | **a pause of 3.8 s,** long after the faults; resident size **1.01** times | 0.11 s |
| `rebalance`, 2248389913 | move p99 0.57 s; no stale segment applied; steady after **11 s** | not run |

`defaults --scale 0.1` was steady, with no needless move. With `--tasks 60 --node-count 4` its nodes are smaller, and it **collapsed:** a read p99 of 46 s, resident size 1.3 times `--memory`, and two
needless moves. `many --scale 0.1 --seconds 60` had a read p99 of **19 ms**.

## Every request and reply

Each message is charged before it is read, and one of over 16 KiB again before it is decoded. A reply that waits is charged at its size in memory, and a large one until it is encoded, [beside its encoding](bugs/replies-and-frames-are-charged-late.md).
This is what else each can make a node hold. Three of the last four holes were what a small request fetches from the bucket, and not the request itself.

| request, and its reply | can multiply | is bounded by |
| --- | --- | --- |
| `Read`, `Answers` | stores, keys and ranges; blocks, rows and views | the count of entries; the miss limiter, read memory, the size of a reply, the view quota |
| `Append`, `Progress` | a copy of its records, their index, unfinished parts | the charge for the copy; the room for unflushed segments, and spills |
| `Watch`, `Progress` | requests that wait | the token's quota |
| `Open`, `Describe`, `Description`; `DropStore`, `ScanForOrphans`, `Done`; any first use | replicas, their manifests and files | the registry's admission; [the manifest limiter](bugs/loads-of-large-partitions-pass-memory.md) |
| `Peek`, `Description` | manifests on their way in | [the manifest limiter](bugs/peeks-at-a-large-manifest-pass-memory.md) |
| `List`, `Listing` | the bucket's partitions | one at a time, and [a part of the memory](bugs/listing-of-the-bucket-passes-memory.md) |
| `Follow`, `Followed` | the lists and keys of a manifest | [a charge to decode, and one to open](bugs/manifest-update-passes-memory.md) |
| `Verify`, `Verified` | files, blocks, cached rows | a few at a time, with grants |
| `Status`, `NodeStatus`; `Report`, `NodeReport` | metrics, jobs, partitions | one at a time, 8,192 of each; the token's quota |
| `Locate`, `Route`; `Unpin`, `Drain`, `LimitCompactions`, `Done`; `Refusal` | nothing | names are checked, and quoted only in part |

The listing of one partition's files, and a loaded tree's next manifest if it has not grown much, are part of [what each file counts for](bugs/many-files-take-a-node-past-memory.md).

By reading only: the deletion queue holds up to 262,144 paths, and as many for retries. They are measured with the rest of the heap, but no limit is set by `--memory`. No run has filled them on a small node.
