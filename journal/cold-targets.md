# Where does a node without a disk stand against its targets?

This is the current account. [Images](images.md) and [turns](image-turns.md) have the design and its history.

**At `--scale 0.5` both scenarios now end, with all 110 million rows right. Most targets for time are missed there.** No target has three runs.
The full scale needs more than 32 cores: half of it leaves about a quarter of them idle. No scale in between was tried.

## The targets

All runs are shortened to 105 s: the kill comes at 25 s, and the freeze lasts from 50 to 80. **The whole scenarios were not run at 0.5,** and their tails would grow for longer.
The time after a fault is the longest wait of any read in the next 4 s. No read was wrong in any run. The builds are:

- **A** has none of the changes below.
- **B** mends [the lost images](#lost-images).
- **C** also has the first three changes to [the buffers](#flushes-waited-for-buffers), and a trace.
- **D** has all, and is what landed. At 0.5 it ran [in a pair of its own](#what-landed-at-half-scale).

Each figure at 0.5 is one run on 32 cores. The host took 7% of the CPU in B's, and about 1% in the others. Those at 0.06 had five shared cores, of which the host took 1 to 16%.

| `cold-cache-with-room --scale 0.5` | target | A | C | what stands in the way |
| --- | --- | --- | --- | --- |
| served after the kill, s | 0.6 | **0.72** | 0.59 | In C the standbys woke after 0.16 s, and their 600 images had come after 0.49. Nine lacked a run. |
| served after the freeze | 1 | **1.59** | **1.55** | [The last tenth of the images](#a-takeover). Nine tasks in ten were served after 0.91 s. |
| on time from the start after | 10 | under 1 | under 1 | The longest waits were 0.71 and 0.75 s. |
| read p99 under 10 ms again: after the kill; the freeze | 6 | **10; 9** | **24; never** | [The strays](#read-p99). In C, reads also waited for updates of the row caches, which D should mend. |
| the most GETs in a second: of the start; later | 2,500 | 2,317; 1,414 | 2,343; 1,663 | |
| two survivors' background GETs a second | under 600 | 138 to 301 | 124 to 276 | |
| every row checked | | in 198 s | no check was made | |

| `cold-cache --scale 0.5` | target | B | C | what stands in the way |
| --- | --- | --- | --- | --- |
| the longest wait: after the kill; in all | 3 | 1.25; **7.9** | 1.08; **16** | [Two survivors lack memory](#what-stands-in-the-way). |
| on time from the start after | 10 | under 1 | under 1 | The longest waits were 0.68 and 0.79 s. |
| read p99 under 10 ms again | 6 | **never** | **never** | With two nodes, the turns. Otherwise the strays, and cores: an echo's p99 was 3 to 7 ms. |
| the most GETs in a second: of the start; later | 2,500 | 2,409; 1,784 | 2,441; 1,878 | |
| two survivors' background GETs a second | under 600 | 396 to 538 | 468 to 500 | Half are turns. At the frozen node's return C had 758. |
| every row checked | | no check was made | in 296 s | A's whole run was ended after 480 s, where C's took 521. So A is not known to hang. |

| `cold-cache --scale 0.06` | target | A | B | C | D |
| --- | --- | --- | --- | --- | --- |
| the longest wait, s | 3 | **31.6** | 1.67 | 1.60 | 1.84 |
| the most GETs in a second, after the start | 300 | **330** | 280 | **304** | 297 |
| two survivors' background GETs a second | under 72 | **69 to 85** | **82 to 84** | **68 to 89** | **69 to 85** |

At that scale the budgets are 288, and leases and bundles come on top. B also lacked its change to the order of evictions there. The last target, for nodes with disks, [is missed too](#wiped-disks).

**The check** has 32 scans at a time, and left 91% of the cores idle at 0.5. At 0.06 it made 139 GETs a second of 216, whose permits took 0.18 s on average.

## What landed, at half scale

D (`2ba53ebf`) took turns with itself without `0289c6a2`, which has the changes to the buffers. Both were built from the same outdated profile, and had one machine, whose host took 0.1 to 1%.
Each column is one run, without the check of every row. No read was wrong.

| | with room, seed 5237: without | D | `cold-cache`, seed 8111: without | D |
| --- | --- | --- | --- | --- |
| the longest wait, s: at the start; after the kill; in all | 0.66; 0.63; 1.47 | 0.66; 0.57; 1.24 | 0.69; 0.99; **29.2** | 0.79; 0.96; **14.7** |
| read p99 of the run, ms | 26 | 20 | 17,564 | 4,719 |
| read p99 under 10 ms again, s, after each of the three faults | **11; 8; never** | **10; 7; never** | **8; never; never** | **10; never; never** |
| the tails, GB, in the worst span | 4.4 | 2.3 | 9.1 | 6.2 |
| the most GETs in a second: of the start; later | 2,322; 1,308 | 2,339; 1,665 | 2,365; 1,923 | 2,406; 1,769 |
| the most runs in a tree | 10 | 12 | 12 | 12 |

**So D ends C's p99 of 114 ms, and the changes stay.** The pair does not bear out [the trade](#flushes-waited-for-buffers) in the longest wait: without them it was 7.9 s in one run, and 29 in this one.

## Lost images

A trace of each eviction, load and miss showed that A's long waits were those of a few tasks. Each had lost its image to a race between a flush and a turn.

| seen | cause | change |
| --- | --- | --- |
| A task's image shrank from 336 KB to 40, and never grew past 149. The task fell 31 s behind. | The table was evicted after a flush had decided to save it, and before the copy. An empty table is still at its flush. And rows that miss are on probation, so each turn lost them again. | Each step of the copy checks that the table is whole. |
| A turn ended in 0 ms, with no load. Three of the five tasks that missed most had that. | The table was evicted during the upload, whose end then noted the new image as loaded. | It notes that only if the table is still there. |

A test evicts an image at each step of a flush, and fails without these two. It was not shown to reach each by itself.
An image that is in its turn now leaves last, where its rows used to leave singly. That was not measured by itself.

## Flushes waited for buffers

At 0.5, with room, A's two survivors made 200 flushes a second, and the tails grew to 5.1 GB. One node at 0.08 to 0.1 showed the same, once storage had hung for 2 s.
Its ledger was down to half of the reserve, so flushes had only their own quarter of that. They waited 1 to 6 s for an image's buffer, and held their segments meanwhile.

| change | one node, in runs of 32 to 45 s on a busy host |
| --- | --- |
| An image's buffer is its size. It was twice that, and the measured heap counted it once more. | The wait for it fell to 1.3 s at most, in two runs, but those were at 0.08 and the first at 0.1. |
| A piece is not counted on top of its measurement. | Not measured by itself. |
| While segments lack room, a flush merges no run from storage. Such merges held buffers across GETs. | With it, the waits for buffers ended within 6 s of the hang, in two runs, one of which also had the failed change below. Without it they went on for 9 s or more, in two. |
| Updates of row caches have their own part of the reserve. They ran one at a time, and reads wait for them. | Their wait fell from up to 60 ms to 0. In C it was 100 ms at 0.5. |
| A flush that comes early carries the image if that is at most twice what the last one lacks. | At 0.06, images that lacked a run: 0 of 72 and 5 of 96, against 6 and 11. The longest wait after the freeze did not fall. |

**The trade.** From A and B to C, the tails' peak fell from 5.1 GB to 2.7 with room, and from 9.9 to 6.2 without. But the longest wait of `cold-cache` rose from 7.9 s to 16, and p99 with room from 24 ms to 114.
The second is probably the wait for updates of row caches, which D ends on one node. The first was not traced. Trees reached their cap of 12 runs in C and not before, and background work then gets half of the GETs. And 186 KB a second of protected rows left singly.
The changes were kept, since growing tails block the job in the end, and neither wait is near the target.

**What failed.** Young runs that give way to buffers all left memory, and flushes still waited up to 0.5 s. **A wrong guess** was that the check had been slowed to pages of 64 KiB. Only `verify` is.

## A takeover

| at 0.5, build C: ms after the freeze | the standbys wake | images: half; 90%; all | tasks served: half; 90%; all | the longest wait for a buffer; for a GET permit |
| --- | --- | --- | --- | --- |
| with room | 349 | 532; 809; 1,300 | 581; 913; 1,555 | 465; 460 |
| without | 434 | 1,360; 2,185; 2,491 | 1,622; 2,228; 2,499 | 2,054; 223 |

With room a survivor needs 400 images, and may send 300 GETs at once. The probe, those waits and a GET of up to 0.2 s add up to 1.3 s. The 30 images that lacked a run then took a second GET.
Without room, a load waits for the eviction of other images. One GET for both of a task's images would halve the GETs, and a probe of 0.1 s would wake standbys at every hiccup. Neither was built.

## Read p99

A task reads in order, so each stall makes all its payments of that time late. These are B's at 0.06, with four nodes and no fault:

| a task stalls for | a second | mean, ms |
| --- | --- | --- |
| a stray card; the scenario has 6.8 | 6.3 | 66 |
| an id that passes a filter of 16 bits in vain | 2.2 | 73 |
| a history alone | 1.1 | 66 |
| a flush that is being applied to the row cache | 3.1 | 17 |

By [calculation](images.md#why-read-p99-does-not-settle) the first three make about 0.9% of the reads late, with four GETs sent for each. That leaves almost nothing for the machine.
So at 0.5, with room, A's median second had a p99 of 7 to 11 ms between the faults, and 41 of the 58 seconds from 28 to 86 were under 10. A recovery needs ten such seconds in a row.

## Wiped disks

The run is `cold-cache-with-room --scale 0.04 --link 27MB` with `disk_cache = "64GB"`, `standby = "everything"` and one `wipe_nodes`. One copy of the files is 850 MB.
Each column is one run. The new nodes join about 11 s after the kill, once the old leases have run out, and times count from then.

| | as it is | with [images beside disks](alternatives/images-beside-disks.patch) |
| --- | --- | --- |
| all images are loaded after, s | | 5 |
| the tasks have caught up after | **over 59** | 14 |
| steady after (target: 10) | **over 59** | **over 32:** p99 was 0.1 to 1.5 s |
| GETs a second for misses, of 192 | 130 to 180 | 15 to 47, once caught up |
| MB a second of images, beside about 10 of runs | 0 | 3 to 8 |

As it is, misses take the GETs, and disks fill at under half of the link. With images the job runs long before that ends. But it has 11 s of input to make up,
and its strays then wait for a link that the fill has taken. **So images alone do not meet this target.**

**The patch was not landed.** It has every node with a disk keep rows and upload images, also where the working set is far larger than memory, as in the main job. That cost was not measured.
To keep rows only where they fit, a node would have to find that out by trial, which is a new mechanism.

## An earlier stall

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

**A wrong first try.** Large backlogs were exempt from the cap. A test then counted 1,310 flushes where it allows 1,277.

## What stands in the way

| limit | the measurement |
| --- | --- |
| **Two survivors lack memory.** | At 0.5 a survivor has 590 MB, of which its trees got 250 to 265. Its rows need 190, its filters 92 to 100 and its segments 32. So a third of the images are out at any time. They come back at 122 a second, which is near the pace of turns, and the median second's p99 is 2 to 5 s. |
| **The rest of the heap grows with the scale.** | It was about 230 MB of 487 there, and 280 of 710 with room. A sampled profile at 0.04 had no large part: 10 MB of GETs' bodies, 4.5 of HTTP's buffers, and nothing else above 2.2. **None was taken at 0.5,** where the 3,500 to 8,000 refused segments a second are the first suspect. |
| **A node takes in its room for segments once in each flush's time.** | A flush takes 0.65 to 0.8 s at best, of which 0.5 are its bundle. At 0.5 two survivors applied 42 MB a second of about 120, and 87 with room. That is the known issue O10. Its test writes 8 MB a second in virtual time, and ends 5 s behind beside a large working set, and 0.2 beside a small one. |

**The bucket's files were not moved to a disk.** The one run at full scale ended with 58 GB on tmpfs and 49 in processes, which had grown from 15, probably by tails. The stand-in syncs each object, so on a disk it would not keep its delays at 1,200 PUTs a second.
It would also need a mode without syncs, and the run would still lack cores.

**What could make room:** a bit less in each filter saves 6% of them, and doubles the vain GETs. Segments could leave memory once their run is uploaded, which would triple the intake, but the row cache and external readers use them until the commit. Neither was built.

## Pieces

The limit of 32 KiB on a node without a disk is gone. At 0.06 the nodes make 63 to 78 PUTs a second, against 135 with it. Four runs had no trace of the swings of the budget for which it was made.

## What stays, and what went

| mechanism | measured, with it and without | |
| --- | --- | --- |
| Reading a run whole once ranges keep missing it | GETs for 1,000 reads in `shapes --no-disk --scale 0.15`, once each: 0 and 0 in draw 21 of seed 101, for which it was built. In draws 0, 2, 4, 10 and 40 of seed 7: 0, 0.42, 0.07, 0 and 148, against 0, 0.32, 0.2, 0 and 128. | **deleted** |
| Rows that took the reserve through a shortage | It starved the flushes. | **deleted** |
| Prefills | A node dies before any partition has an image, at 0.03, once each. The longest wait was 9.3 s against 17.7, and the tasks had caught up after about 25 s against 45. With images, runs make a few as they start. | stays |
| Read-ahead | Draw 11 of seed 90417, a queue, at 0.25, three times each: 4.6, 1.9 and 4.1 GETs for 1,000 reads, against 8.3, 8.4 and 4.7. | stays |
| Probation | At 0.06 four nodes had 82 to 95 MB of rows, of which 47 were protected. Without it all would be in the images, and two survivors have room for 46. It was not run without. | stays |
| The words *hot set* | They name the rows of an image, a value of `--standby` and two released metrics. No other code is left of them. | stay |

## Turns in the simulation

The seeds hardly reach them: 100 ordinary ones evicted no image, and some tens with a stream job's keys and a squeezed memory evicted 3. None of those lacked a run.
So a directed test runs a client and a node in virtual time, and [its mutant](../lab/mutants/regressions/image-skips-runs-in-its-turn.patch) brings a deleted row back.
