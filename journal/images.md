# Can a cache be the same bytes in memory and in the bucket?

**The decision.** It can, and a takeover then takes one GET for each partition. Images are now the only row cache.

**The problem.** A successor without a disk fetches each partition's hot set, then the runs and filters that came after it, and applies those. That is 1.4 s after a kill, where the limit is 0.3.
Where the rows do not all fit, reloads evict each other for as long as the fault lasts.

## The design

| question | answer | built |
| --- | --- | --- |
| **The packed form** | An *image* is a tree's spans in key order, in pages of 16 KiB. A slot is its length, its use, its start and a span, whose rows may be compressed. The object is those pages and a checksum. A successor checks each page and serves from it. | yes |
| Why pages, and not one buffer? | A miss or a small flush changes one page, and not a whole image, which may be a gigabyte. Equal allocations also leave no gaps in the heap. | yes |
| **Known ranges** | A span is two bounds and all live rows between them, as now. A get's row is a span of one key. So images need no declared prefix. | yes |
| **Deletes** | A flush takes the row out of its span, and the span goes on saying that nothing is there. An image that is behind takes later runs, and doubts rows as hot sets do. | yes |
| **Expiry** | Each row has its time of writing, and a read leaves out what has expired by its manifest's stream time. A span drops such rows when it is next changed. | yes |
| **Filters** | The first part has the index and filters of each small file, as they are in memory, those of the flush's own run included. | yes |
| **At a flush** | Where standbys stay cold, the flush copies the protected spans, applies its changes to the copy, and uploads it. Its own manifest names the image, so there is no further commit and nothing to apply. | yes |
| A large image | It goes with a flush only up to 8 MiB, and 16 times what the last one lacks. Others are saved by a timer. Better: each flush rewrites the oldest few parts. | the timer |
| **Memory** | An image of up to an eighth of the budget is loaded whole, or waits for room, and evicts no protected row. While GETs are scarce, protected rows leave as whole images, the last loaded first. Rows that have long been unused lose their protection. | yes |
| **One image for a task** | Each partition keeps its own, since flush ids and histories are its own. Once a node commits its flushes as one object, a task's images lie side by side there, and one ranged GET fetches them. A family is one partition, and so has one image. | no |
| Before the first read | A tree keeps the rows that it overwrites, and the newest 16 of each prefix that it appends to. The files' highest suffixes show that nothing older lies above them. | for ordinary stores |
| Nodes with disks | They keep no rows, so they have nothing to save. They would have to sample their disk reads into an image that is saved and not served. | no |
| An image that is old, corrupt, missing or another incarnation's | It is a file of the manifest, as a hot set is. So fencing, drops, restores and deletes need nothing new. | yes |
| **What is deleted** | Reloads and turns, the drafts of hot sets, their stored entries and the rules for stale ones, and an allocation for each span. | yes |

**A mutable object for each task** would need no commit. It was not built: a frozen primary's late PUT could bring a dropped store's rows back into the bucket, and it would be behind whenever a task's stores flush apart.

**Prefills cannot go yet.** A tree with no image and no writes, as after a restore, has only its misses to learn from: by calculation 400 s for a task of `cold-cache`.

## Measured

As in [young-runs](young-runs.md#measured): `--scale 0.06`, single runs on a busy machine, three partitions a task. Both sides have young runs, leaner filters and hedges that are sent again.

| | target | hot sets | images |
| --- | --- | --- | --- |
| `cold-cache-with-room`: half, 90% and all are served after the kill, s | 0.6 | 0.9, 1.4, 1.4 | 0.55, 0.76, 0.96 |
| GETs for those 108 partitions, without misses | 36 | about 250 | about 120 |
| the longest wait, s | | 4.2 | 2.0 |
| the longest wait of the start, s | | 9 | **11** |
| MB a second in the PUTs of files | | 16.8 | **26.3** |
| PUTs a second | | 352 | 352 |
| the nodes' cores | | 0.75 | 0.82 |
| `cold-cache`: all are served after the kill; after the freeze, s | | not run | 1.3; 2.4 |
| its longest wait, s | 3 | 26 before all these changes | 2.6 |
| the longest wait of its start, s | | 11 before them | **17** |

No read was wrong. One earlier run of the patch also checked all 13 million rows. Read p99 did not settle under 10 ms in any run, with or without images.

- **A takeover is now bound by one GET for each partition:** 108 at 216 a second, and a slow round trip. Families should make that 72, and one object for a node 36.
- **Writes build the profiles' working set,** whose prefills fall from about 200 GETs to none. **They build only a part of the histories'.** The rest then misses too rarely to earn a prefill, and comes card by card.
  The likely cause is that 16 rows for each card overflow probation. That was not traced.
- **Rows take no less memory that we could measure.** A span's overhead falls from about 150 bytes to 37, but the free ends of pages take an eighth, and a card's rows are 1,700 bytes.

## What is left, in order

1. Take in the two fixes for families from [young-runs](young-runs.md#the-time-until-tasks-are-served), and have `FlushBase::appended_range` go by each member's suffixes.
2. Mend the cold start, or leave the guess at appended prefixes out. Let a prefill stop at the runs that it needs.
3. Run the simulation, and add mutants: an image that lacks its flush's changes, one with the flush id of its base, one that outlives a drop, and an appended range that ignores older suffixes.
   The tree's tests pass, with four new ones in `tests/tree/images.rs`, less the test of reloads. The unit tests in `row_cache/image.rs` have not run.
4. Save images less often where few rows have changed, and upload one beside its run, not after it.
5. Try working sets that move, large values, ranges without a prefix, and `bench shapes --no-disk`.
6. Rename hot sets to images in the manifest, the metrics and the manual, and raise `HOT_SET_REVISION`.
