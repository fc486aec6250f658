# How does a node without a disk keep its working set?

**The decision.** Its row cache is one ordered map of *spans*: two bounds and the live rows between them, at most 8 KiB. A single row is a span too. Flushes
update the spans, and what is written is kept whether or not anybody has read the partition. Eviction is LRU within a store, and max-min fair between jobs and
between their stores. **The target is still missed:** [see below](#what-is-missed).

**Later** [prefills](prefill.md) mended the first two of those misses.

**The problem.** The row cache kept answers to questions: a row, or one page for each declared prefix and direction, and nothing over 64 KiB. We ran
`tidemark bench shapes --no-disk --seed 1 --draws 48 --scale 0.45 --seconds 25`, and logged each read that waited for storage. In 14 draws warm reads made over 1 GET in
1,000, and in 6 the cold p99 was over half a second. The causes were not those that we expected.

| cause | draws | what was done |
| --- | --- | --- |
| A node kept writes only for a partition that had been read. But a task answers its own reads until it evicts something, so the first read that a node sees is for rows that it has thrown away. | 12, 43, 46; in small second stores 3, 7, 13, 23, 30 | Writes are kept from the start: as ranges where the store was empty or keys rise, and as blocks otherwise. |
| A neighbour's writes evicted the job's rows and blocks. | 7, 26, 38 | Fair shares. |
| A page of 50 to 250 rows took up to 19 GETs, in several rounds: two single blocks of each run, and then four times as many each time. | 6, 17, 25, 35, 37, 45 | The engine's read-ahead must ask for the whole page at once. That is *the patch* below. |
| A burst of writes empties the caches. In draw 14 the trees' budget fell from 46 MB to 32, buffers took 17 and unflushed segments 7, and the caches were left with 1. | most, since `--memory` bounds the resident size | **Nothing yet.** |

One more was found by reading: a flush that had been spilled emptied the table, and only then found that it could not apply the rows.

## The options

| question | chosen | and not |
| --- | --- | --- |
| Where is a range found? | One B-tree. | Hash tables beside it, as [the task has](known-ranges.md). A row would be in two places, and a node's get costs microseconds anyway. |
| For which flushes is a span valid? | The table's one. | A first flush for each span. That served only views that are out of date, and runs that skip a flush cannot show what it had. |
| Is a page that is partly known answered? | No. | A short page costs a round trip, and the rest still costs its GETs. |
| How is the oldest found? | One pass counts bytes by age, and a second evicts. | Lists, which an ordered map has no stable place for. CLOCK cannot tell old from new until it has gone round, and pressure here comes suddenly. |
| How does a key's history stay small? | If reads of it go in reverse, each append pushes out the lowest row beyond their limit. | Keeping all until it expires: in `cold-cache` that is 20 GB. |
| Do old hot sets load? | Yes: format 2 has the fields of format 1. | Staying at format 1, whose readers assume that a range is within one prefix. They now refuse a new hot set, and start cold. |

## Measured

Each figure is one run of 18 draws, chosen as the worst of the 48, on a machine with a load of 50 to 200. A warm read that takes a node 20 ms counts as a GET, so the load
inflates the first column, and no latency under 100 ms means anything. No answer was wrong in any run.

| before `--memory` bounded the resident size | draws over 1 GET in 1,000 warm reads | cold p99 over 500 ms |
| --- | --- | --- |
| answers to questions | 14 | 6 |
| spans, with no bound on probation | 12 | 5 |
| and fair shares between stores, on the new read engine | 10 | 5 |
| and the read-ahead patch, with no hedges | 12 | 3 |
| **spans, half of the room for written blocks, the patch, and the old hedges** | 11 | 1 |
| the same with almost no room for spans | 14 | 2 |

Between the first line and the fifth, GETs for 1,000 reads fell from 31 to 10 in draw 6, from 30 to 6 in 17, from 160 to 20 in 35, and from 751 to 163 in 45. They rose from 0 to 89
in draw 14, which reads a window that lies in the past: its blocks used to have all the memory.

| since then, 16 of those draws | over 1 GET in 1,000 | cold p99 over 500 ms | behind their rate | hedges for a GET |
| --- | --- | --- | --- | --- |
| answers to questions | 13 | 5 | 0 | 1.5 to 3.0 |
| spans and the patch, the old number of hedges | 12 | 4 | 2 | 1.4 to 3.0 |
| **spans and the patch, earned hedges**; two runs | 13, 13 | 3, 6 | 2, 3 | 0.5 to 1.0 |
| spans, earned hedges | 14 | 9 | 2 | 0.5 to 1.1 |

Those runs had loads from 130 to 200, which hides any difference. Eight of the draws then ran on both builds at once, without the patch and with the old number of hedges. All eight
missed the target on both. With spans, GETs for 1,000 reads fell in seven, by 9 to 54%, and rose from 24 to 88 in draw 6. What is kept is mostly lost in the next burst of writes.

**Earned hedges** cost what [they did before](cold-cache.md#fewer-hedges): with a sixth as many, a cold read's p99 is about 1.6 times as long. So they need the patch, and both are in the store now.

## What failed

- **Spans with no bound on probation** took the room of blocks. A range over interleaved keys needs the young runs' blocks, unless it has been read before.
- **A bound of half of the free room** evicted twice: blocks gave way for a shortage, and then rows did for the same. It is now a third of the whole budget.
- **A read counted as a use of the whole span.** In a store that was wholly known, appends then fell in the middle of spans and protected nothing, so hot sets lacked the
  keys' newest rows. A takeover's test made 172 GETs against a bound of 150. Now a read splits off what it has used.

## What is missed

- Buffers may take all of probation and all blocks. They should wait instead, as they do for protected rows, and that slows writers.
- A small store that has once been evicted is known again only as far as it is read. It could be loaded whole.
- A range that is known only in part is scanned from its start, dead rows included.
- A protected span leaves only for another protected one, however long it has been unused.
- `cold-cache` could not judge this. At scales 0.03 and 0.1 it collapsed before its first fault, with spans and without. At 0.03 the build with spans checked a third as many reads by then.
  Later `ce2f080` and `93d5877` ran at once at scale 0.1, on four cores each. Both fell behind from the start: after 44 s they committed 23,000 and 13,000 payments a second of 37,882.
  With twice the memory the newer build caught up at 88,000. Of its node's 190 MB the trees had 70, where the older one's had about 105 in as much resident memory.
