# Filling one partition

**Decision.** A replay that would outgrow the tail [streams](#streaming) through it. Its node [writes its runs ahead](#runs-that-wait), and merges them on several
threads. That fills one partition at **1.0 to 1.15 million records a second**. The sections are in the order of time.

**The problem.** A task that is new to Tidemark, or whose store is rebuilt, replays its whole changelog before
it can run. A task may also load data in bulk. Both send one partition far more than it usually gets, beside
neighbours that must stay fast.

The aim was at first 500,000 records a second, for either.

```
cargo run --release --example replay_rate target/release/tidemark
```

That puts 16 million records (4 million until [streaming](#streaming)) of 200 bytes into a partition with a standby, with storage at 20 to 200 ms and
100 MB/s a request. The nodes have 1 GiB and no disk cache. Eight other tasks read from them meanwhile.
Runs are on 8 cores of a busy machine.

| thousands of records a second | before | now |
| --- | --- | --- |
| replay, until open returns | 306, 288, 328, 299 | 477, 417, 526, 450, 421, 479 |
| the same, until durable | | 430, 360, 427, 411, 357, 397 |
| bulk load, until committed | | 340, 333, 376, 329, 361, 360 |

- A flush of 32 MiB or more is split by key into up to 8 parts, which are sorted, packed and uploaded side by side.
- While an owner replays it reads nothing, so its floor does not wait for the standby. A bulk load's does,
  which is the difference between the two.
- A compaction has three uploads under way, and reads further ahead when its input is not on the disk.

**The bottleneck is the tail, divided by the time of two flushes.** A record waits for the flush before its
own, and then for its own. Each takes 0.5 to 0.6 s, of which 0.35 s are the upload and the swap. So a tail
of 128 MiB turns over every 1.1 to 1.2 s. A larger `tail_bytes` is the way to go faster.

Flushes that overlap would shorten that, and at first were not built. They would make seven runs a second, where a
compaction takes half a second at least, so the tree would be at its cap within two.

Over a long time compactions are the limit. `deep`'s preload, of three stores with a disk cache, took in 60 GB of
log at about 70 MB a second.

## The neighbours

| their read p99, ms | at rest | replay | bulk load |
| --- | --- | --- | --- |
| at first | 0.3 to 0.4 | 98, 119, 116 | 170, 151, 185 |
| now | 0.4 to 0.5 | 4.6, 6.4, 1.3 | **111, 172**, 8.0 |

We expected them to wait for threads. They waited for storage: without a disk cache each flush puts its blocks
in memory, and the backfill's pushed theirs out. A flush in parts now keeps none. **A load whose flushes stay
under 32 MiB still does that**, to blocks that have been read only once. Beside a disk cache no flush keeps
any. **Later** that proved [not to be the whole cause](#flushes-that-overlap).

## Flushes that overlap

The nodes' logs showed flushes of 17 and 92 MB in turn, so one tail took 1.3 s. Now a flush that has grown to
twice `--flush-size` writes its run while the one before is still under way, and then has only to swap it in.
There are never more than two, and only one within two runs of the cap. The floor of such flushes does not
wait for the standby, which had cost a load 0.45 s for each tail. So if the primary dies in a bulk load, the
standby has to catch up before it answers.

| thousands of records a second, on the same 8 cores | before | now |
| --- | --- | --- |
| replay, until open returns | 467, 493, 406, 403 | **488, 418, 459**, 518 |
| bulk load, until committed | 428, 350, 453, 369 | 530, 546, 551, 519 |
| the neighbours' read p99 in a load, ms | 44, 53, 125, 2.2 | 1.2, 1.2, 1.7, 1.0 |

Nine replays on the builds in between gave 455 to 539, and the last three loads there 443 to 507. A replay's
time includes its open.

**The bottleneck is now the compactions.** One goes at about 70 MB a second, and its inputs keep their places
meanwhile. So the tree reaches 12 runs once or twice in a run, and a flush then takes 1.4 s. Stages four times
as long gave replays of 535, 549 and 476, and loads of 523, 532 and 426. That is within the noise, and was not
kept.

**Wrong guess:** that the load pushed the neighbours' blocks out. It could, since a compaction spreads a few cached
rows over all its output, and now a tree that nobody reads displaces nothing. But the misses went on. The
planner was moving the neighbours off the busy node, and a hot set has only rows that were read twice. A move target
without a disk cache now loads young files whole, while it has memory to spare.

## The aim of a million

**Missed, and not measured on a quiet machine.** A compaction now has eight uploads under way where it had three, and [a replay's are not paced](pacing.md). With a load of 100 to 160, and before that exemption,
replays ran at 375,000 and 285,000 records a second, and at 463,000 with a tail of 512 MiB. There the tail was seldom full: a replay reads the log, asks for its extent and sends a segment one round trip after another, for under 1 MiB each.
On a quiet machine the tail would be the next bound: a million records a second turn over 128 MiB in about 0.6 s, and a record waits about 0.15 s for its flush to begin and 0.5 s for it to end.

## Streaming

A replay's records had to stay in the tail until they were durable, and each was indexed and cached, although nothing reads during an open. The log still has them.
So a replay that would outgrow the tail now drops each segment once it is applied, and reads the log again if a new primary lacks it. A backfill's flushes
also bypass the row cache. That alone gave 434,000 and 539,000 records a second: the node's log showed bursts of over a million, between flushes of 2 s at the cap of runs.

## Runs that wait

One thread merges about 800,000 rows a second. A compaction's inputs keep their run slots while it lasts, and four flushes come each second. So no schedule keeps such a tree below 12 runs.

A virtual machine of 8 cores, with the stand-ins on tmpfs. Each row adds to those above it. The example's bulk load was at 400,000 to 415,000 at first, and at 363,000 to 415,000 in the last row.

| change | thousands of records a second | |
| --- | --- | --- |
| | 434, 539 | |
| flushes of a quarter of the memory for segments; compactions split by key; none for space alone | 627 | Still six stops of 1.7 s at the cap. |
| runs are written ahead, leave memory, and are merged into one when their turn comes | 612 | No stop, but now the client's thread was the limit. |
| the log is read 4 MiB at a time, and the client keeps its write buffer | **1,023, 1,153, 1,111, 1,157** | The neighbours' read p99 was 2.8 to 4.2 ms. The last is of `20b6469`. |

- **Runs that wait** balance themselves. A merge takes 1.5 s, so the next has six or more flushes in it, and the tree gets few, large runs. At most 16 wait, and the write stall begins at 8.
- **The rule for space** rewrote a tree whole each time it had grown by 80%, and freed nothing. It is off while a new partition is filled, unless compactions find overwrites. So one large compaction
  follows the open, and is not in these figures.
- **Split compactions** have no stages, so one needs space for a second copy of its input. That is why only a tree that is being filled has them.

| not built | why |
| --- | --- |
| more than 12 runs while nobody reads | It would change the manifest's limit and a promise, for one case. |
| wait at the cap for a compaction, and not merge into the youngest run | An open or a drain could then wait for minutes. |
| spill everything, and merge once at the end | A failure would lose all progress, and the merge would not overlap the reading. |

**Not measured:** more than 3.2 GB. A longer replay rewrites each row more often, and will be slower. A node with under about 600 MiB of memory (450 beside a disk cache) has no room for such flushes, and spills as before.
