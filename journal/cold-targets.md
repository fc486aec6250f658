# Where does a node without a disk stand against its targets?

This is the current account. [Images](images.md) and [turns](image-turns.md) have the design and its history.

**Three causes of the stall at `--scale 0.5` were traced at a smaller scale, and mended. No run at 0.5 has shown that the stall is gone.**
The one attempt was ended after 400 s on a host that withheld much of its CPU, before it had printed anything. Its load and its check were expected to take about that long.

## The targets

Each column is one run at `--scale 0.06 --seed 6121` on five shared cores, built with `opt-level = 2` and a trace. It is shortened to 105 s: the kill comes at 25 s, and the freeze lasts from 50 to 80.
The time after a fault is the longest wait of any read in the next 4 s. The run with room had no final check, and shared its cores with the other's. No read was wrong.

| | target | `cold-cache-with-room` | `cold-cache` | what stands in the way |
| --- | --- | --- | --- | --- |
| served after the kill, s | 0.6, with room | 0.29 | 0.45 | |
| served after the freeze | 1, with room | **1.34** | 1.63 | The probe takes 0.3 s. A survivor then fetches about 40 images with 72 GETs a second, of which half may go at once. It was not split further. |
| on time from the start after | 10 | under 1 | under 1 | The longest waits were 0.39 and 0.56 s. |
| the longest wait | 3 | 1.34 | **5.1** | It was 1.63 with two nodes. The 5.1 came after the frozen node's return: 1.5 MB of protected rows left singly, and their misses then used up the GETs. Why no image left in their place was not traced. |
| every row checked | | | 13 million, in 173 s | |
| read p99 under 10 ms again after | 6 | **never** | **never** | The strays, as below. It was under 10 ms in 0 and 7 of the 105 seconds, and a bare echo's was 5 and 3 ms. |
| the most GETs in a second | 300 at this scale | 257 | **346** | Four nodes' budgets are 288, and leases and bundles come on top. The second was not traced. |
| two survivors' background GETs a second | under 72 | 40 to 45 | **68 to 89** | Rows leave no room for young runs, and turns count here too. |
| nodes with disks, all wiped: steady after | 10 | | | **Not attempted.** They [keep no image](images.md#nodes-with-disks). |

Two earlier runs of `cold-cache`, with a build that always hurried its bundles, had longest waits of 1.5 s, and of 8 s beside a compiler. At 0.5 the last figure is still 11 s, from before these changes.

In four of five runs with several nodes the preload's last task ended 15 to 55 s after nine in ten had. One node alone never showed that. It was not traced, nor looked for in an earlier build.

## The stall

One node at `--scale 0.08`, with the memory and the GETs that its tasks would have among two or three nodes, applied 10 MB a second of the job's 18. A trace counted each kind of refusal, and timed each wait of a flush.
Each figure is from one run of 35 s.

| seen | cause | change |
| --- | --- | --- |
| 1,430 requests a second were refused for the quota of waiting requests, and only 38 by the ingest. | A long poll was charged for its whole message, of which it keeps nothing. Once owners are behind, that has megabytes of segments. And beside a full row cache the quota is only a quarter of the reserve. So it stayed full by itself. | A poll counts for its names. Alone, that took those refusals to 52 a second at most. |
| Then 900 segments a second were refused by the ingest, as at 0.5. Flushes waited 1 to 2.9 s for their buffers, and the node applied 4 to 6 MB a second at times. | Rows could take three quarters of the ledger's reserve, and flushes get none of its last half. So one flush ran at a time, across its PUT or even a GET. | Rows leave the reserve alone, and flushes have a quarter of it. With the next change, those waits fell to 0.2 s at most, and the node applied 18 to 19. |
| 700 of those refusals were for the cap on flushes. | Each partition had the same chance of a turn, whatever its backlog. A segment that was then refused for memory had used one up. | Large backlogs go first, and the cap is asked last. In virtual time a busy partition lags 0.9 s, against 5.8. |

Each has a test that fails without it. Two more changes were not measured by themselves. A flush merges no run from storage while the GET budget is used up, since such flushes held their memory for up to 1.4 s.
And a node that refuses a segment for memory hurries its bundles.

**The three suspects.** The cap on flushes delays partitions, but did not stop them: in virtual time their lag stays bounded. The room for unflushed segments is the limit that remains, as below. Compactions were no cause, since no segment was refused for their debt.

**Why the check never ended** was not seen directly. Its scans hold replies in that quota and buffers in that reserve, so both of the first two causes fit.

**A wrong first try.** Large backlogs were exempt from the cap. A test then counted 1,310 flushes where it allows 1,277.

## What stands in the way

| limit | the measurement |
| --- | --- |
| **Two survivors have no memory to spare.** | At 0.06 a survivor's trees get 41 MB. Its rows need 23 and its filters 12, and unflushed segments get 5. So images take turns, 4 to 12 a second on each node, and the tasks wait for them. |
| **A node takes in its room for segments once in each flush's time.** | A flush takes 0.6 to 0.9 s, of which 0.45 to 0.6 are its bundle. So the two applied 7 to 11 MB a second of 14, and the tails grew by 140 to 300 MB in the freeze. They shrank after it. |
| **The rest of the heap has no large part.** | A sampled profile of 179 MB had 86 in pages of rows, 33 in segments and 11 in filters. The largest of the rest were 5 of HTTP buffers, 5 of cached blocks and 4 of new files. jemalloc's slack was 11 more, and the program 31. |
| **Read p99 is the strays'.** | With four nodes at 0.06, lookups wait for a GET each second: 9 ranges and 8 profiles, where the scenario has 6.8 strays, and 2 to 3 ids that pass a filter in vain. Each stalls its task for about 70 ms, and the 1% is [about used up by that](images.md#why-read-p99-does-not-settle). |
| **The full scale needs more than 32 cores.** | Half of it took 21 to 24. At full scale no core was idle from the first second. |

**The bucket's files were not moved to a disk.** That run ended with 58 GB on tmpfs and 49 in processes, which had grown from 15, probably by tails. The stand-in syncs each object, so on a disk it would not keep its delays at 1,200 PUTs a second.
It would also need a mode without syncs, and the run would still lack cores.

**What could make room:** a bit less in each filter saves 6% of them, and doubles the vain GETs. Segments could leave memory once their run is uploaded, which would triple the intake, but the row cache and external readers use them until the commit. Neither was built.

## Pieces

The limit of 32 KiB on a node without a disk is gone. At 0.06 the nodes make 63 to 78 PUTs a second, against 135 with it. Four runs had no trace of the swings of the budget for which it was made.

## What stays, and what went

| mechanism | measured, with it and without | |
| --- | --- | --- |
| Reading a run whole once ranges keep missing it | GETs for 1,000 reads in `shapes --no-disk --scale 0.15`, once each: 0 and 0 in draw 21 of seed 101, for which it was built. In draws 0, 2, 4, 10 and 40 of seed 7: 0, 0.42, 0.07, 0 and 148, against 0, 0.32, 0.2, 0 and 128. | **deleted** |
| Rows that took the reserve through a shortage | It starved the flushes. | **deleted** |
| Prefills | A node dies before any partition has an image, at 0.03, once each. The longest wait was 9.3 s against 17.7, and the tasks had caught up after about 25 s against 45. With images, the runs at 0.06 made none. | stays |
| Read-ahead | Draw 11 of seed 90417, a queue, at 0.25, three times each: 4.6, 1.9 and 4.1 GETs for 1,000 reads, against 8.3, 8.4 and 4.7. | stays |
| Probation | At 0.06 four nodes had 82 to 95 MB of rows, of which 47 were protected. Without it all would be in the images, and two survivors have room for 46. It was not run without. | stays |
| The words *hot set* | They name the rows of an image, a value of `--standby` and two released metrics. No other code is left of them. | stay |

## Turns in the simulation

The seeds hardly reach them: 100 ordinary ones evicted no image, and some tens with a stream job's keys and a squeezed memory evicted 3. None of those lacked a run.
So a directed test runs a client and a node in virtual time, and [its mutant](../lab/mutants/regressions/image-skips-runs-in-its-turn.patch) brings a deleted row back.
