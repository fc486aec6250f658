# How a disk cache is filled

**Decision.** Downloads that fill a disk share one window of bytes, which follows the link. Primaries get it first, then move targets, then standbys,
each task by task. While a file is queued, nothing else fetches more than a few blocks of it. A follower reports the bytes that it lacks, and a move waits
until its target lacks no more than the primary does.

## The problem

A node that lost its disk, on a link of 4 MB/s that needed 210 s for its files, was steady again after 456 s, and no task ran until near the end.
1.63 GB had crossed the link when 0.78 GB was on the disk. Ten times the GETs changed nothing. A new standby loaded at 125 MiB/s on any link, since each
512 KiB counted as a GET: three hours for a node of 2.6 TB.

Reading the code gave four ways to fetch a byte twice: compactions read their inputs from storage; missed blocks were joined into GETs of 1 MiB;
the row cache read whole young files and dropped them; and so many ran at once that they timed out.
Besides, a file that missed a few times jumped the queue, and the stores of one task had separate turns, so all tasks became warm at the end.

## The options

Only the chosen ones were built.

| question | chosen | and not |
| --- | --- | --- |
| What is the budget? | Bytes under way. They double while downloads are quick, and halve once they queue. `--fill-rate` caps the rate. | A rate alone: no default suits both 4 MB/s and 3 GB/s. |
| How does it give way to reads? | While the disk is being read and a probe of it takes over 2 ms, standbys and move targets get 64 MiB/s. | Primaries too: their downloads end stalls. Or stopping: a busy node would never get its standbys. |
| What does a read of a queued file do? | It fetches at most 16 KiB. | Wait for the download. A lone read of the last task would then take half an hour. |
| And a compaction? | It waits, unless its tree is at the cap of runs. | Wait always: a task that only writes would stall until its turn. |
| What does one GET fetch? | A whole file. The budget and the progress know only a load's size, so a load may become a range. | Pieces of 4 MiB: eight times the requests, and a copy. |
| When is a move target ready? | When it has nothing left to download, and lacks no more bytes than the primary. | When it lacks nothing: where no disk holds all, nothing would move. Or after 4 s without room, as before, which handed over cold. |

## Measured

Debug builds, on a machine with a load of 100 to 300 on 32 cores. Times count from the kill, as multiples of the download's 202 to 206 s.

| `wipe --seconds 330` | before, one run | three runs | target |
| --- | --- | --- | --- |
| all tasks commit in time again | about 2.2 | 1.14, 1.16, 1.15 | |
| steady, with read p99 under 10 ms | 2.17 | **never** | 1.25 |
| the first task runs | | 0.243, 0.242, 0.230 | 0.25 |
| bytes fetched, over those stored | about 2 | 1.03, 1.04, 1.04 | |

A bare echo had a p99 of 9 to 10 ms in those runs, so they cannot show a steady job. That needs a quiet machine.
An earlier run, with the cache on tmpfs, had its first task after 0.193.

In `new-node`, the fill took 0.88, 0.97 and 0.90 of the link, where the target is 0.8. That link of 20 MB/s is below the old constant, so it shows that
the window fills a link, and no gain. **No part was measured by itself,** nor was what an unlimited fill costs reads in `failover`.

## What failed

- **A move that waits for room for ever.** The simulation found idle partitions that polled a full target every second. So a partition whose files
  nobody has read for 15 s may move for balance without them. A drain still waits for its timeout.
- **An update without its manifest, applied to whichever manifest the follower had.** The simulation found files that were never deleted. By our reading,
  a paused primary's late poll made its successor hold them open as a standby would. Such an update now names its generation.

## The last step of a move

After the release, the target had 2 s for the last files. It is now asked again for as long as one comes every 10 s, while the old primary serves the reads.
Segments wait meanwhile, which is why there is a limit at all.

`rolling-restart --scale 0.05 --seconds 120 --link 75MB` ran twice, and no read waited for a GET in either. With the caches on tmpfs, the longest pause was 65 ms,
and the worst 5 s had a p99 of 22 ms, where the target is 10. On a disk that other work shared, tasks fell up to 5.9 s behind, from 17 s after the last restart.
Their reads waited for that disk. We did not find out who was using it.

## What grew too fast

| what | now |
| --- | --- |
| A standby got the whole manifest for each upload of a compaction, and once a second while it warmed. | It gets each manifest once. The list of uploads drops those that a stage has committed. |
| Downloads under 2 MiB had no congestion window. | Those from 32 KiB have one of their own. |
| A node that came back with its disk was given other slots. | It keeps its slots, and fetches only what was written meanwhile. |
| The disk cache keeps open a quarter of the process's descriptors, and other reads are slow. | A node warns at its start if that is too few for its disk. |
| Every node fetches the whole placement at each change. | It still does, but [that is 6 to 11 times smaller](a-terabyte.md#the-placement). |
