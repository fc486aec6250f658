# Can a cache be the same bytes in memory and in the bucket?

**The decision.** It can. Images are the only row cache, and a takeover takes one GET for each partition. [The tree's page](../crates/tree/README.md#images) has the rules.
That meets the targets for a takeover where memory has room. Where it is within a few MB of the need, reads still collapsed.
**Later** [turns](image-turns.md) traced that, and replaced the wait for room.

**The problem.** A successor without a disk fetched each partition's hot set, then the runs and filters that came after it, and applied those. That took 1.3 s after a kill, where the limit is 0.3.
Where the rows did not all fit, reloads evicted each other for as long as the fault lasted. And the scenarios' own cold start took 15 s.

## The design

| question | answer |
| --- | --- |
| **The packed form** | An *image* is a tree's spans in key order, in pages of 16 KiB. A slot is its length, its use, its start and a span, whose rows may be compressed. The object is those pages and a checksum. A successor checks each page and serves from it. |
| Why pages, and not one buffer? | A miss or a small flush changes one page, and not a whole image, which may be a gigabyte. Equal allocations also leave no gaps in the heap. |
| **Known ranges** | A span is two bounds and all live rows between them. A get's row is a span of one key. So images need no declared prefix. |
| **Deletes** | A flush takes the row out of its span, and the span goes on saying that nothing is there. An image that is behind takes the later runs, and first doubts the rows that a compaction may have dropped. |
| **Expiry** | Each row has its time of writing, and a read leaves out what has expired by its manifest's stream time. |
| **Filters** | The first part has the index and filters of each small file, those of the flush's own run included. |
| **At a flush** | Where standbys stay cold, the flush copies the protected spans, applies its changes to the copy, and uploads it. Its own manifest names the image, so there is no further commit and nothing to apply. |
| A large image | It goes with a flush only up to 8 MiB, and 16 times what the last one lacks. Others are saved by a timer. |
| **Memory** | An image of up to an eighth of the budget is loaded whole, or waits for room, and evicts no protected row. While GETs are scarce, protected rows leave as whole images. |
| Before the first read | A tree keeps the rows that it overwrites, and the newest 16 of each prefix that it appends to. The files' highest suffixes show that nothing older lies above them. It saves no image yet: that doubled what a small store takes in the bucket. |
| An image that is old, corrupt, missing or another incarnation's | It is a file of the manifest. So fencing, drops, restores and deletes need nothing new. |
| Hot sets of formats 1 to 3 | They are ignored, and the orphan scan after the claim deletes them. The first start after the upgrade is cold. |

**A mutable object for each task** would need no commit. It was not built: a frozen primary's late PUT could bring a dropped store's rows back into the bucket, and it would be behind whenever a task's stores flush apart.

**What went:** reloads and turns, the drafts of hot sets, their stored entries and the rules for stale ones, and an allocation for each span. The code is no shorter: these modules grew from 2,900 lines to 3,400, with the pages' tests.

**What stayed.** A tree with no image and no writes, as after a restore or the upgrade, has only its misses to learn from: by calculation 400 s for a task of `cold-cache`, against 15 with a [prefill](prefill.md).
Probation is what keeps strays and scans out of an image. The words "hot set" now mean the rows in an image, so `--standby hot-set` and the metrics keep their names.

## Measured

`--scale 0.06`, in single runs on four cores of a busy machine. The build had `opt-level = 2`, no LTO and a trace of each miss and GET. Only the last column of each table has the scenario's own times, and its check of every row.
The figures for hot sets are from an earlier build, and are the time until all tasks were served.
Each other figure after a fault is the longest wait of any read in the next 3 s, so it includes the detection and the backlog. No read was wrong in any run.

| `cold-cache-with-room`, s | target | [hot sets](young-runs.md#the-time-until-tasks-are-served) | images, with protected writes | with the changes below | the whole scenario, a new seed |
| --- | --- | --- | --- | --- | --- |
| after the kill | 0.6 | 1.3 | 0.89 | 0.47 | 0.48 |
| after the freeze | 1 | 2.6 | 1.5 | 0.77 | **1.11** |
| the longest wait of the start | | 12 to 15 | 2.6 | 0.37 | 0.49 |
| the longest wait | 3 | 4.2 | 1.5 | **4.4**, before the last fix | 1.28 |
| read p99 is under 10 ms again after | 6 | never | **18, or never** | **18, 20, or never** | **28 to 87** |
| the most GETs in a second, once warm | 300 | | 212 | 197 | 248 |

The whole scenario also checked all 13 million rows.

| `cold-cache`, s | target | hot sets, shortened | images, shortened | the whole scenario, a new seed |
| --- | --- | --- | --- | --- |
| after the kill | | 1.3 | 1.4 | 0.58 |
| after the freeze | | 3.7 | 1.2 | 1.9 |
| on time from its start after | 10 | 15 | 3 to 6 | 7 |
| the longest wait | 3 | 3.7 | 1.4; 5.0 before the changes below | **35.7** |
| two survivors' background GETs a second | under 72 | 87 | **79** | 48, while they were far behind |

**The whole `cold-cache` still collapses with two survivors.** It ended with all 13 million rows right, and hot sets were not run on it with today's filters. The takeover went well. But the trees' budget was 41 to 44 MB,
some 4 less than in the shortened run, and protected rows took 24, filters 11 and unflushed segments 4. From 7 s after the freeze, busy cards missed. Reads then took 85 of the 144 GETs a second and prefills 40,
until 25 s after the node's return. In the freeze's first 25 s only about five images left whole, so the rule that was meant for this hardly acted. It waits until GETs are scarce, and covers only trees that were loaded from an image.
The likely cause is that rows had by then left every tree, by age. That was not traced. The machine's load was near 200 at the end of that run.
At full scale a survivor needs about 580 MB of 700 by calculation, so it may fit there.

**What each change gains.** They were measured in one run, but each shows in its own part of the trace.

| seen | change | before; after |
| --- | --- | --- |
| A quarter of the tasks began cold. Their busy cards lay in spans of 8 KiB, from when the store was wholly known, and were evicted with their neighbours. | Once memory is tight, a written row or prefix gets its own span. | 34 prefills in the first 3 s; 3 |
| Even pacing spread 48 images over 0.7 s, though the second before had used half of its GETs. | Images may spend half a second's budget at once. A sliding window keeps every second within it. | the last image after 0.85 s; 0.3 |
| A frozen primary was probed for 0.5 s. | 0.3 s, since a false alarm now evicts nothing that is protected. | 0.2 s |
| Hedges were exactly half of the GETs, which young runs had made few. So most misses went unhedged. | Uploads earn hedges too. | a stray stalled its task for 92 to 103 ms; 61 to 73 |
| The busiest task stalled for 4 s with no fault. A read between a commit and its change of the table found the table behind, took it for abandoned, and emptied it. That bug is older than images. | Only an empty table starts over. | it did not come again |

**Wrong guesses.** That 16 rows for each card had overflowed probation: it was the large spans. And that any warming GET could sprint: claims and filters then did too, and a test's node took 1.5 MB more.

## Why read p99 does not settle

The rest is nearly all the scenario's own strays. In 80 quiet seconds with three nodes:

| a task stalls for | a second | mean, ms |
| --- | --- | --- |
| a stray card, one wave of GETs | 6.2 | 71 |
| an id that passes a filter in vain, at nearly 16 bits | 2.7 | 72 |
| a light task's history, probably one whose tenth event has expired | 0.8 | 90 |

A task reads in order, so each stall makes all its payments of that time late. The first of four GETs of 20 to 200 ms takes 56 ms at best. Weighted by load, a task has about 300 payments a second,
so by calculation strays alone make 0.5% late, and all three 0.9%. The busiest task has 1,580 a second, and one stall of its own uses half of a second's 1%. So 29 of those 80 seconds had a p99 under 10 ms,
and the recovery counts only when that lasts. At full scale the busiest task is a sixteenth as much of the whole, and a hedge waits 0.8 ms for its turn and not 14. By calculation 0.6% are then late. **That was not run.**

Two things would stop 6 s even there. The claims come 5 to 10 s after the fault and take the whole GET budget, so reads wait up to 0.5 s again; [bundles](bundles.md) remove those GETs. And a warm, busy task still earns a prefill
about once a minute, and stalls for about 1 s behind it. The likely cause is that reads which come between a commit and its change of the table count as misses.

## What images cost

| `cold-cache-with-room`, four nodes | runs | images |
| --- | --- | --- |
| MB a second in PUTs | 14.6 | 14.2 |
| PUTs a second | 170, with manifests | 58 |

**They double the bytes that are uploaded,** where 35% was calculated: an image of 330 KB goes with each flush of a card's store. The nodes' CPU rose from 0.75 cores to 0.82 in the first trial, with three partitions a task.
A flush also takes one more round trip, since its image is uploaded after its run. With the default `--standby everything`, only the timer saves images. **Rows take no less memory that we could measure:** 1,665 bytes for a card.

## Other working sets

`bench shapes --no-disk --scale 0.25`, both builds at once, before any fault. Every answer was right, and all were steady on both. The workers' caches answer most reads, so these show little of the nodes.

| GETs for 1,000 reads | hot sets | images |
| --- | --- | --- |
| a set that moves by 1% a second | 9.6 | 10.6 |
| `large-values` | 0.73 | 0.61 |
| `latest-rows` without its prefix | 0 | 0.18 |
| `across-entities` | 0 | 0 |
| 12 draws of seed 90417: the one that differs most, a queue of timers | 2.8 | **7.4** |

That draw ran once on each, and its cause was not found. No takeover was timed with these sets.

## Nodes with disks

[The current account](cold-targets.md#wiped-disks) has a later trial, with bundles and a newer patch. They keep no rows, so they save no image, and a wipe still takes the whole download. [A patch](alternatives/images-beside-disks.patch) has them keep rows as other nodes do.
The run is `cold-cache-with-room` with disks and a link of 40 MB a second, in which all nodes are wiped.

| | as it is, two runs | the patch |
| --- | --- | --- |
| MB a second in PUTs; PUTs a second | 14 to 17; 178 | 32; 236 |
| the nodes' cores; disk reads a second | 1.17 to 1.35; 14,500 | 1.03; 220 |
| the first payment is committed after, s | 11 to 13 | 12 |
| steady within the 45 s that were left | no | no |

The images were loaded, and then evicted within 2 s: beside a disk, unflushed segments may take half of the memory, and the tails that owners sent again did. Until a partition was claimed, its reads also fetched filters one by one, and no image.
**No payment is committed in the first 10 s with or without images,** since the old leases must run out and each partition be claimed. So that target needs bundles first.
Where the working set fits, rows beside a disk do save CPU. A node would have to find out by trial whether it fits, which was not built.

## The simulation

Mutants 24 to 29 break an image in six ways: it lacks its flush, passes for a later one, outlives its incarnation, takes any write for an append, keeps purged rows, or shows expired ones.
Each was caught within 140 seeds, in one build that had a switch for each. A seventh, which ignores the checksum, was **not** caught in about a minute of seeds, and was not kept. `a_corrupt_hot_set_is_only_a_cold_start` covers a corrupt image.

## What is left

[The current account](cold-targets.md) has each target, and what stands in its way.
