# Leaner filters

## The problem

At the main job's true depth, filters and indexes took 2.6 to 2.7 bytes a stored row. At 20 TB that is 0.41 TB for one replica, and it set the number of
nodes: twelve, where the disks need nine. Every main filter had 16 bits, whatever its run. `history` had a filter of keys that no read ever probed.

And too little memory was a cliff. A node dropped whole filters, the largest first, so every absent key read a block in each such run.

## What changed

**A run's share of its tree sets its bits:** 8, and one more for each halving, up to 16. A read probes a small run as often as a large one, but a bit costs
less there. All runs together let about 1 in 256 pass. This is Monkey's rule (Dayan, Athanassoulis and Idreos, 2017). Slots are packed, and a probe
reads an unaligned word for each. Widths other than 8 and 16 need format 4.

**A filter of keys beside one of prefixes is stored, but not loaded,** until more than one in eight of the gets' blocks lacks its key, or an owner asks for it.
The writer notes in each file whether its own reads needed it, so a standby follows without being told.

**A shortage takes the same number of bits off every filter in use.** XOR carries nothing over, so the low bits of all slots are a filter too, and no key is needed to
make it. Each pass of the eviction loop finds the fewest bits that must go. Standbys' filters and unused ones are still dropped whole, and first.

| option | against it |
| --- | --- |
| 8 bits for large runs and 16 for the others. The prototype did this, and needs no new format. | About the same memory, for four times the false positives: each of four large runs passes 1 in 256. |
| Build no filter of keys for a store that is read by prefix. The prototype did this too. | If gets begin, each reads a block of every run with its prefix, until all files are compacted. Owners' filters would pass every key. Storing it costs 1% of a file. |
| Load that filter at the first get, as nodes without a disk did | A family's gets find their row in the first run with the prefix, so they would load a byte a row for nothing. |
| Store 16 bits, and narrow them as they are loaded | A file does not know its run. A cold start would fetch twice the bytes. |
| Share the bits out by each file's measured probes | A counter on the hottest path, and a controller to tune. |
| Under 8 stored bits | Owners copy 8 bits of each slot, and those of earlier releases cannot be told otherwise. So nothing changes for any client. A node that holds fewer reads the page from its disk. |

A node without a disk starts at 12 bits. A false positive is a GET there: at 500,000 new ids a second, 1 in 256 would be 2,000 GETs a second, and a node has 1,000. That width was not measured.

## What it gains

`twentieth` without a family, and with a quicker preload, in which a flush is 6 s of payments. Both builds ran at once on a busy machine, with one seed and the disk cache in memory.
A node needs 128 MiB, so the smaller budgets were made by ballast in its process. The old build is the release; the new one is a debug build, whose program leaves the trees 3 MB less.

| | before | after |
| --- | --- | --- |
| filters and indexes, bytes a stored row | 2.59 to 2.75 | **1.32 to 1.35** |
| disk reads a payment, with 400, 200 and 150 MB | 1.39, 1.46, 1.49 | 1.33, 1.41, 1.43 |

At the end of ten minutes of the full `twentieth` it was 1.42, or 1.49 under Zipf 0.6, and 1.11 and 1.15 with [a family](families.md). The reads fall because the block cache gets the memory. With that nearly gone, the lean filters cost up to 0.03 reads a payment (1.51 against 1.54).

| before: the trees' budget, MB | 49 | 42 | 36 | 28 | 25 | 19 |
| --- | --- | --- | --- | --- | --- | --- |
| share of the filters and indexes in memory | 100% | 99% | 77% | 59% | 48% | 36% |
| disk reads a payment | 1.51 | 1.53 | 1.82 | 2.79 | 2.68 | 4.23 |

| after: the trees' budget, MB | 46 | 36 | 33 | 25 | 21 | 17 |
| --- | --- | --- | --- | --- | --- | --- |
| share of the filters and indexes in memory | 100% | 100% | 100% | 100% | 85% | 62% |
| disk reads a payment | 1.54 | 1.67 | 1.55 | 1.57 | 1.64 | 1.82 |

So with 60% of what it needs, a node made 85% more reads, and now makes 18% more. Each point is 15 s of one run. The 1.67 was the first after the preload, and we did not look for its cause.

## What remains

The limit is about 0.5 bytes a row. The index is a quarter of a byte. The rest is 10 bits a key on average, times a fuse filter's 1.14. Each id would have to be in
one filter of 6 bits, which means one filter for all runs, and that must be rebuilt or updated at each compaction.

A replica whose gets have needed the filters of keys keeps them for its life, even if those gets stop. A guessed prefix's filter is kept even if no range uses it; gets use it as a second filter.
