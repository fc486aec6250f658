# What does a disk keep that is too small for all files?

**Decision.** Chunks of 16 KiB. A miss fetches its chunk, new files inherit heat by key range, and a primary tells followers with full disks which chunks are hot.
The index and the policy are in the tree, so the simulation runs them too.

## The problem

A job that read 5.5% of its blocks held 0.63 of its rate on a disk for half of its files, and 0.41 on a quarter. A file that missed a few times was downloaded
whole, and evicted another that was as hot, so the node fetched 92 MB a second for ever. Standbys had all their files or none.

## foyer

[`chunk-hits`](alternatives/README.md#programs) reads 3 KB at random from 512 MiB, one read at a time, on a machine with a load of 30 to 100. It ran twice.

| µs of CPU for a hit | tmpfs | ext4, direct |
| --- | --- | --- |
| foyer 0.22, entries of 16 KiB | 213, 229 | 234, 223 |
| of 64 KiB | 258, 229 | 228, 276 |
| of 16 KiB, with its io_uring, whose thread spins | 367, 267 | 271, 342 |
| `pread` of one of 512 files | 2.4, 2.6 | 28, 26 |

**Not taken.** It reads, checks and decodes a whole entry, and goes through other threads for each. Reads that overlap would share some of those wake-ups, so
this overstates its cost under load. But a whole payment takes 42 µs, with 1.3 to 1.6 such reads. It also has no ranks for standbys, and no way to pin a spill.

## The policy

| question | chosen | and not |
| --- | --- | --- |
| How large is a chunk? | 16 KiB. By arithmetic, a hot run of 24 KB then keeps 40. | 64 KiB, which keeps 88. Or 4 KiB, which makes reports four times as long. Neither was run. |
| What is evicted? | Cold chunks, of the oldest file first. Heat ages only when none is left. | One CLOCK, which compactions would turn so fast that it forgot hot chunks. |
| Which chunks of a new file are hot? | Those whose keys are hot in the densest run, or were read in another. | Those made of hot rows: see below. |
| What may a standby take from primaries? | Nothing while they fit. Otherwise cold chunks, up to the bytes that do not fit and half of the disk. | Any cold chunk. A job with a long tail of reads would miss for a failover's sake. |
| When do evicted chunks come back? | By a miss, or once all files fit. | Whenever there is room, which each compaction makes and the next takes again. |

So where the primaries' files just fill the disk, standbys have only their hot sets of rows, as before.

## Measured

`tidemark bench shapes --workload hot-blocks --disk-share X --warm-up 40 --seconds 60` has two nodes, each with a replica of everything. It reads 4,800 rows a second and writes
40,000, and compactions write 7 to 12 MB a second. These are single runs of release builds, on a machine with a load of 50 to 150. The new ones have [slabs](slabs.md). No answer was wrong.

| disk over files | scale | where | share of the rate | GETs for a read | read p99, ms | control's p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.25, with whole files as before | 1 | tmpfs | 0.975 | 0.27 | **8,290** | 10.9 |
| 0.51 | 0.5 | tmpfs | 1.00 | 0.0000 | 7.0 | 3.6 |
| 0.22 | 0.5 | tmpfs | 1.00 | 0.0000 | 7.2 | 3.9 |
| 0.25, in a debug build without slabs | 1 | tmpfs | 1.00 | 0.0000 | **10.2** | 4.8 |
| 0.11 | 0.5 | tmpfs | 1.00 | 0.034 | **221** | 4.4 |
| 0.26 | 1 | ext4 | 1.00 | 0.0001 | **32** | 3.8 |
| 0.24 | 0.5 | ext4 | 1.00 | 0.0005 | **45** | 2.2 |
| 1.39, beside the last | 0.5 | ext4 | 1.00 | 0.0000 | **30** | 3.9 |

At scale 0.5 the rate was kept by `--rate 4800`. A tenth is too little: each run of a tree has a hot chunk for each hot range, which comes to over a fifth of the files.
Builds were using the same ext4 disk, so **what eviction costs reads on a quiet disk is not known.** Nor was `peak` timed with and without chunks.

## What failed

**Heat by rows.** At first a new block was hot if a third of its rows came from hot chunks, and a flush was cold. On a quarter of the files, 1.3% of reads missed, and
p99 was 194 ms. A hot row that is rewritten moves to a young run, where it may not be read before that run's cold chunks go. And a small run is hot throughout, which every
merge passed on: after 100 s, 232 of 621 MB counted as hot. By key range, no read missed after the warm-up's last few.

**Scans heated what they read.** The benchmark's final check evicted every chunk of the standbys. A long read now leaves its chunks cold.
