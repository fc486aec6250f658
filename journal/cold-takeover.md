# Why did nodes without a disk collapse after a takeover?

**The decision.** A read that finds too many lookups waiting waits without any. The working set comes before headroom, unflushed segments and filters that no read
uses. An owner's range ends where the node's knowledge does. The hot set stays the one bundle that a successor loads, from the moment that its primary is silent.
**Three survivors of four now hold the rate. Two do not:** [see below](#what-is-missed).

**Later** three nodes came to [hold the rate again](bugs/no-recovery-after-a-freeze-without-disks.md) once the frozen one was back.

**The problem.** With [prefills](prefill.md), `cold-cache` caught up with its start after about 40 s, and then committed almost nothing for a minute after the kill.
Hot sets were loaded within 3 s. But every row that was then evicted cost up to 12 GETs, which starved flushes and compactions, whose queues took more memory.

## What was found

We logged each node's memory every second and each lookup that missed, and took heap profiles. Every row is one shortened run of `cold-cache --scale 0.14` on a machine of 8 cores, with the changes
of the rows above it. Nodes have 230 MB, of which the trees get about 100, and 168 GETs a second.

| what the logs showed | what was done | caught up with its start after | after the kill |
| --- | --- | --- | --- |
| | | not within 40 s | under 3,000 payments a second of 53,000 |
| 4,000 refused reads a second ran their lookups again. Rows were evicted while the caches left 14 MB of headroom, and a smaller cache stopped compressing them. | Reads wait for a turn. Rows take the headroom, and half of the room of unflushed segments. | about 40 s | 43,000, with waits of 25 s and rising |
| After an abort, an owner lacks one old row and asks for 21. That cost a GET for each run, and made prefills keep twice the rows. | A range ends at the gap. | 33 s | held after 17 s, and collapsed 5 s later |
| Warm trees made 10 prefills a second: one range's loads counted as 12 misses, and what filters answer as no hit. | A guess needs 6 lookups in quick succession. | 38 s | longest wait 3.7 s; collapsed after 18 s |
| A prefill's rows left probation before their next read. Filters of keys were a quarter of all filters, in a store that has no gets. | Rows that were written twice are protected. Such filters are dropped. | 15 s | **held**; longest wait 1.8 s; the budget fell from 105 MB to 81 in 45 s |
| There were a third more spans than the tables had. Drafts of hot sets kept the old ones while they waited for memory. | A draft is made once it has its grant. | 17 s | held; the budget stayed at about 96 MB |
| Repeats missed, since all rows of a flush had the same age, and few fitted. | A row's age counts from its write. | 17 s | held; about 25 misses a second, as strays and false positives alone would make |

## The options

| question | chosen | and not |
| --- | --- | --- |
| What does a read do when too many wait? | It drops its lookups and waits, for 2 s at most. | More waiting lookups, at 16 KiB each. A longer pause in the client, which cannot know when the hot set has come. |
| How does a read-ahead not wait for storage? | The node cuts the page, and fetches the rest in the background unless that is a prefix's older rows. | A second limit in the request. It is more exact, but both clients and the protocol would change. |
| One bundle for a node, or for each partition? | For each partition, as before. 250 came within 2 s of the kill. | One object for all of a successor's partitions. It would be rewritten whole as each flushes, and one manifest could not fence it. |
| Who gives way to the working set? | Unflushed segments, so flushes are smaller and tails longer. | Nobody: a working set that is 15% short misses 3% of its reads, which is many times the budget of GETs. |

## What failed

- **Half of probation for rows that were only written,** and then three quarters. Repeats hit more often, but prefilled rows were evicted sooner, and the start took twice as long. Protecting those mended it.
- **Wrong guess:** that the allocator's gaps took the budget. The profiles showed live objects.
- **Raising a throttled node's load to the mean of the others.** A fresh node is throttled too while it warms up, and samples of those moments held off all moves to it.

## Random workloads

| what missed in `shapes --no-disk` | what was done | one run of that draw |
| --- | --- | --- |
| An owner's read-ahead made warm reads wait for cold rows. | The cut above. | 101-17: warm p99 from 108 ms to 4, cold from 246 to 5 |
| The last flush's blocks were lost in a burst, and came back one by one, with 25 MB free. | A run that is missed once for each file is read whole. | 101-21: GETs for a warm read from 0.11 to 0.006, which still misses |
| A prefix's oldest rows cost a GET for every run. | One run is asked first, if it has many rows for each prefix. | 101-19: GETs for a read from 0.40 to 0.22 and 0.30; it still falls behind |
| A range across prefixes often needed its next block, in a second round. | Both come in one GET. | 202-13: cold p99 from 639 ms to 487 |

`tidemark bench shapes --no-disk --seed 405 --draws 32 --parallel 5`, on new draws, with the code of `91217ad`: **25 of 32 were steady**, and no answer was wrong.
Before these changes 22 of 28 were (seed 101), and halfway 19 of 24 (seed 202), so no gain shows in the count. Of the seven, five missed the warm p99 (40 to 770 ms), three the GETs for a warm read
(at most 0.0027), two the cold p99 (664 and 2,195 ms), and one held 98.2% of its rate. They have not been traced. In 10 draws most GETs for misses were hedges; in 7 of those reads made
under one GET a second.

## What is missed

`tidemark bench cold-cache --scale 0.12`, as written, with a release build on 8 cores. At 0.14 that machine is saturated. No answer was wrong and no update lost.

| | before the last change | with it | `91217ad`'s code | the same |
| --- | --- | --- | --- | --- |
| seed | 3945882382 | 2737927304 | 2682469531 | 2620854293 |
| most GETs in a second, of 600 | 522 | 496 | 567 | 480 |
| longest wait from the kill to the freeze, of 3 s | 2.0 s, and **65 s** after a later collapse | 2.1 s | 2.4 s | 2.1 s |
| p99 under 10 ms again, of 6 s | **never** | **never** | **after 37 s** | **after 12 s** |
| the median second's p99 before the freeze, and the control's, ms | | 28, 6.7 | 5.6, 0.5 | 4.9, 0.2 |
| longest wait after the freeze | **182 s** | **115 s** | **114 s** | **116 s** |
| state over the memory that holds rows, of 8; tails grow after the freeze | **5.5** | **5.6** | **5.5** | **5.4** |

- **Eviction can run away.** In the first run one node's rows fell from 45 MB to 16 within a second, and its heap by 1 MB. Evicted rows leave gaps in pages, which the measurement still counts,
  so each eviction lowers the budget by as much as it frees. The last change lets the working set keep three quarters of the reserve through a shortage. That makes it rarer, and does not cure it.
  A cure needs rows in memory that can be given back, or a budget that counts the gaps as room for rows.
- **Two survivors lack the memory.** At scale 0.14 each needs about 58 MB of rows, 30 of filters and 25 for segments and buffers, and has 70 to 85. About 55 MB more of its heap is in many small
  things: connections, and what each replica takes. Once the frozen node is back, moves to it are slow: it had 141 of 864 partitions after 80 s.
- **The claim is a second pause,** of about 1 s, 5 s after the kill. For some 10 s more, misses are twice their usual rate and the budget of GETs is full. That alone misses the 6 s.
- **Strays keep close to 1% of payments slow** at any time, so on a busy machine p99 is over 10 ms with no fault too.
