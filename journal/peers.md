# Tuning the peers

## The problem

Tidemark's main claim is a ratio to RocksDB and to SlateDB. A slow peer would fake a gain. So each
was tuned for its own sake, and its settings are in a file that anyone can replace.

## How it was measured, and how badly

The machine had 32 cores and a load of 80 to 240, and its disk was shared. Variants ran side by side,
so as to get the same noise: `peak` at scale 0.01, with 40 MB, for 25 to 40 s. Figures are payments a
core-second, and compare only within a row. Reads are system calls for each payment, which noise
moves less.

Three things spoil them. A starved worker reads larger batches, and so looks more efficient: the same
settings gave 14,900 and 18,300. In half a minute, one large compaction more or less moves write
amplification from 2.7 to 4.6. And the disk was often saturated, so most variants ran on tmpfs, which
leaves out what a read costs. Take differences under 10% as none. This should be done again on a quiet machine.

**Later** the comparison itself [ran on one](early-measurements.md#against-embedded-engines), with the
settings chosen here. The tuning was not repeated.

## RocksDB

| where | variants: payments a core-second (reads) |
| --- | --- |
| tmpfs | LZ4 12,700 (1.32); **no compression** 14,900 (1.29) |
| the same runs, all without compression | universal compaction 13,400 (1.77); LRU cache 14,400 (1.43); profiles updated in place in a larger memtable 14,200 (1.25); compaction at 2 new files 13,500 (1.20); flushed blocks put in the cache 14,600 (1.35) |
| tmpfs, starved | **unchanged** 18,300 and 17,800; memtables of 0.4 times the size 15,900 (1.23); of 1.75 times 16,200 (1.49); 2 KiB blocks 17,200; aligned blocks with a hash index 17,700; interpolation search 16,200; universal for `seen` alone 16,500 |
| disk, starved | unchanged 7,700 (1.34); LZ4 7,700; aligned blocks 7,500; **`history` compacted at 2 new files** 7,900 (1.24) |

Compression was the one clear gain, and universal compaction clearly reads more. The rest is flat.
`history` is compacted early because it saved reads both times, and a read from the disk is dear:
with the disk saturated, half of RocksDB's CPU was in the kernel. Other limits for reading on the
worker's own thread (0, 32, 64) and 8 KiB blocks were tried on a disk that could not keep up, and
showed nothing.

Not tried: a reverse scan on the job's own keys, FIFO compaction (every read of an id would ask
dozens of filters), `WriteBatchWithIndex`, hashed memtables, and reads through io_uring.

## SlateDB

On tmpfs, at 3,000 payments a second.

| variants: payments a core-second (reads) |
| --- |
| one tree 5,100 (1.70); **a tree for each store** 5,300 (1.64); LZ4 4,700; at most 3 runs 4,800 (1.29); all reads on the worker's thread 5,500, but it held only 88% of the rate |
| with a tree for each store: **unchanged** 4,400; 2 KiB blocks 5,400; memtables twice the size 4,900, but 17% over the budget; 2 threads 5,000 |

The second row is within the noise, since its first entry had given 5,300 before, and was being profiled.
The profile is flat: allocation, reference counts and key comparisons lead, and none has 10%.

Its object cache is deprecated in 0.18, in favour of a local mirror. The mirror takes any file system,
which is how it came to read with `O_DIRECT`. Its hybrid block cache was not tried: a miss there costs
a trip to object storage, and the mirror has no misses.

## Restoring

One run each of 1 GB, one after the other, until the last record was written.

| settings | time |
| --- | --- |
| those for serving | 30.0 s |
| no write stalls, 12 background jobs, unordered writes | 10.4 s |
| the same without compression | 8.9 s |
| **vector memtables**, one writer at a time | 3.2 s |
| vector memtables, unordered writes | 4.6 s |

## Wrong guesses

- We gave large batches to Tokio's blocking pool. When the machine stalled it grew to dozens of threads, each
  with a heap on huge pages. Two workers with 40 MB had 1.1 GB resident, and spent 7% of their CPU clearing
  pages. That was the rig's cost, charged to the peer. With a fixed pool it is 350 to 520 MB.
- We expected updates in place to make the memtable a good cache of profiles. It saved 6% of the reads at
  most.
- We took the sorting of each batch out of the restore, since a vector memtable sorts anyway. Side by side,
  the replay then took 24.8 s against 11.3 s, for the same CPU. It is back. Three of the five 1 GB runs behind
  the first table in the docs, and its 8 GB run, were made without it.
  **Later** that table was replaced by [new runs](../lab/peers/README.md#restoring-from-the-log).

## RocksDB again, and a row cache

**The decision.** RocksDB reads batches of up to 32 payments on the worker's own thread, and has hashed memtables and filters of 16 bits. It then does
14 to 19% more for each core, so every ratio to it falls by that much. Its read p99 is 2.5 to 5 times as long. The main number is CPU, so we took the settings that are best for that.

Five variants ran at once on 22 cores and a real disk: `peak` at scale 0.02 with 125 MB, for 50 s after 25. The load was 35 to 170, so this is
**still not the quiet machine** that was wanted. The same settings twice gave 8,983 and 9,384. A profile had 37% in the kernel, 15% in switching
threads alone, and 9% in the memtables' skip lists.

| variant | payments a core-second, over the former settings in the same run |
| --- | --- |
| **up to 32 payments on the worker's thread** | 1.14, 1.09, 1.10, 1.09 |
| up to 16, in parts of 16; parts of 32 | 1.10; 1.08 |
| all on the worker's thread | 1.37, but it held only 95% of the rate |
| **hashed memtables**; for `history` alone | 1.05, and 1.02 on top of the first row; 0.99 |
| **filters of 16 bits**; with **none in the last level of `profile`**, and no consistency checks | 1.03; 1.01, and 1.02 on top of the first row |
| aligned blocks with a hash index; 2 KiB blocks with interpolation search | 1.00; 0.95 |
| memtables of 0.6 and 1.5 times the size; updates in place | 1.02, 0.96; 1.02 |
| `profile` compacted at 2 new files; an LRU cache | 1.00; 0.97 |
| **those in bold together** | 1.15, 1.19, 1.14 |

A row cache in the job gains more than all of that. It takes a share of the same memory:

| its share | over no row cache, with the same settings |
| --- | --- |
| 0.25 to 0.3 | 1.32, 1.28, 1.21, 1.27 |
| **0.45** to 0.5 | 1.35, 1.28, 1.27, 1.26, 1.27, 1.33 |
| 0.6 | 1.31 |

At first the memtables shrank with RocksDB's share, and write amplification rose from 5.3 to 7.5. They now keep their sizes, which gains 1 to 2%.

**What failed:** the first row cache gave one wrong answer in each of four runs of one seed, and the benchmark's check caught it. It had cached a card's events as they were at the
stream time of a transaction that then aborted, and one that had expired was live again. An entry now records from when it is complete.
