# Where do random workloads spend their CPU?

**The decision.** A prefetch asks what its read would ask, and a scan uses it. An owner tells the node its stream time. A range takes its likely blocks of a run
from the disk in one read. Each removes trips through the kernel, which are most of what [`shapes`](shapes.md) costs.

**The problem.** The median draw ran at about RocksDB's records a core-second, and the target is twice that. We had put it down to a flat profile. But profiles of 24 draws, one by
one, showed that `sendto`, `epoll_wait` and the disk's submissions took a third to two thirds of the CPU. A worker needs one round trip in a tick of 4 ms, and
some made seven.

All figures are records a core-second, from `tidemark bench shapes --seed 5 --only N --scale 0.5 --load 2 --seconds 10` on a real disk. Draw 1 ran at a load of 0.15, and draw 7 at 0.3.
Both builds ran at once on one machine of 8 cores, once each. Its host was busy at times, so only the two figures of a pair compare. **These draws are the ones that we profiled,** and
[performance.md](../docs/performance.md) has new ones.

## What was wrong

| cause | cure |
| --- | --- |
| A scan asks for 128 rows at first, so it did not recognize the prefetch of its whole range. It asked again, in a round trip of its own for each record. | It looks for that prefetch first. |
| A range read its blocks from the disk one after another, each with a submission and a wake-up. | The index says how many blocks are left of the range. If a page has room for them they are one read, of up to 48 KiB more. Otherwise it reads the run's likely share of the page. |
| A prefetch asked for its whole range and no more. So a queue that was polled a few rows at a time never read ahead, and the node stepped over all its tombstones each time. | A prefetch that runs off a known range asks for the rest and a little more, as a read does. |
| A node's stream time is up to a flush behind. The oldest rows of a range had expired for the owner, used up the limit, and cost a second round trip that no prefetch covered. | The owner names its committed stream time. Files that have expired by then are passed over too. |

| draw | its reads | before | with the first two | | before | with the last two |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | an entity's events, 39 rows | 16,046 | 18,463 | | | |
| 1 | all of an entity's events | 1,102 | 1,373 | | | |
| 2 | a short stretch of time, no limit | 9,860 | 17,274 | | | |
| 6 | across entities, and a queue | 17,961 | 22,997 | | | |
| 7 | a queue, 7 rows at a time | | | | 3,777 | 13,034 |
| 10 | an entity's oldest 4 events | | | | 2,462 | 3,280 |
| 11 | an entity's older events | | | | 1,794 | 2,160 |
| 4 | a queue, ids and windows | | | | 11,149 | 13,493 |
| 15 | ids, and the newest 8 events | | | | 22,779 | 25,038 |

The second pair also has a search of large spans that prefetches twenty rows at a time. That is what draw 15 gained from.

## What it costs

- Blocks that are read several at once do not enter the node's block cache. An external reader who repeats one long range now reads the disk each time.
- The row cache takes pages only as of the manifest. So a replica without a disk ignores the owner's stream time, and still pays the second round trip.

## Not built

- **An owner could skip the node** while all that is below its floor has expired. That helps only a retention shorter than the flush age, and only if no other store needs the round trip.
- **Rows that expire within the open transaction** stay in known ranges, since an abort would bring them back, and each read steps over them. It was a seventh of a worker's CPU in two
  draws that commit every 5 s with a retention of 3 to 8 s.
