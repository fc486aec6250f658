# Where do the targets for reads stand?

This is the current account. The entries that it links to have the earlier measurements.

| | target | measured | what stands in the way |
| --- | --- | --- | --- |
| disk reads a payment: Zipf 0.99; Zipf 0.6; long histories | 0.8; 1.6; 2 | **0.86; 1.72; 2.45** | [Fewer reads cost more writes than they save.](#disk-reads-against-bytes-written) |
| bytes written a payment, likewise | 2,300 | 1,974; **2,670**; 2,008 | The same trade. |
| filters and indexes, bytes a row | 1.4 | 1.13; 1.15; 1.10 | |
| payments a core-second over 30b3ca48's, on a disk; with Zipf 0.6 | 1.5; 2 | **1.01, 1.07, 0.95; 1.40,** 2.12, **1.43** | [Messages and wake-ups.](#the-main-number) |
| the same over RocksDB's | 2 | **1.26, 1.56, 1.26** | The same. |

The last two rows are of [the latest runs](where-the-time-goes.md#both-sides-built-alike), which built both sides the same way. But those with Zipf 0.6 are of [the ones before](where-the-time-goes.md#the-final-figures), where only our side had BOLT. The release committed just 38% of its input in the run with 2.12.
Those earlier runs had 1.07, 1.22 and 0.94 times the release, and 1.46, 1.59 and 1.51 times RocksDB. **So under Zipf 0.99 no gain over the release is shown.**

The first three rows are one run each of `twentieth`, `twentieth-flat` and `twentieth-long`, for 600 s after 20, with the seed 9137, on `c08d8c8e`. Their caches were on a real disk, and the machine had a load average of 60 to 400.
So read p99 was 0.2, 0.4 and 18 s. No answer was wrong. [An earlier set](row-counts.md#where-the-three-scenarios-stand) had 0.87, 1.59 and 2.50 reads, and 1,784, 2,170 and 1,721 bytes. A run holds only one or two compactions of everything, which explains that spread.

## Disk reads against bytes written

A card that the worker lacks costs a block for each run that has one of its newest rows. The one setting that trades those against writes is `FAMILY_REPLACED_SHARE`: everything is compacted once the younger runs are this share of the oldest.
Only a model had varied it, so we ran the product. The three scenarios ran five times as fast, with the flush age, the commits and storage's latency scaled to match, for what is 900 s of their own time.
All nine ran at once on 32 cores beside seven small runs of `peak`, with their caches on tmpfs and the seed 4471. Each is one run, with [this patch](alternatives/compaction-switches.patch).

| disk reads; bytes written; payments a core-second | Zipf 0.99 | Zipf 0.6 | long histories |
| --- | --- | --- | --- |
| **0.5, as it is** | 0.86; 1,396; 30,725 | 1.78; 1,994; 22,773 | 2.77; 1,485; 18,823 |
| 0.35 | 0.81; 1,927; 28,237 | 1.63; 2,438; 22,073 | 2.76; 1,711; 18,250 |
| 0.25 | 0.76; 2,074; 28,022 | 1.52; 2,649; 21,894 | 2.68; 2,082; 18,004 |

**A share of 0.25 meets two targets for reads, and we did not take it.** It costs 4 to 9% of the main number on tmpfs, and a third to a half more bytes. A real disk does not turn that round:
at [13 µs a read](disk-cache.md), the 0.1 reads saved under Zipf 0.99 are 1.3 µs, and the nodes took 3.1 µs more. Under Zipf 0.6 it would about break even, and miss the target for bytes.

Long histories hardly respond, since a card's newest ten events lie in the young runs. Only [writing an answer back](row-counts.md#what-was-not-built) would reach 2, and that needs a new kind of record.

## The main number

**A payment's cost follows messages and wake-ups, and not disk reads.** With no disk at all, a build did only [1.28 and 1.35 times](payment-cpu.md#the-measurement) the release's work.
The kernel, lz4 and the job keep [18 µs of 49](what-a-payment-is-made-of.md), so 1.5 times needs all else to take half its time, and no file of ours has over 0.6 µs. We made no further change for it.

Beside the workers and the serving threads, the largest part is writing. In the full `peak`, compactions, flushes, requests to storage and the disk cache's writes take 3.6 of the nodes' 11.4 cores, for 450 MB a second.
That is 8 ns a byte, and a sixth of the whole job. Even with no compaction at all, the main number would rise by about an eighth.
