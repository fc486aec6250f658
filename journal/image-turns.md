# Why did two survivors collapse, and what should leave memory first?

**The decision.** Where the working sets do not all fit, whole images take turns in memory. [The tree's page](../crates/tree/README.md#turns) has the rules.
That ended the collapse at `--scale 0.06`. **At 0.5 `cold-cache` still misses its targets, and its final check does not end.** This build has not run at full scale.
**Later** [that stall was traced](cold-targets.md), and so was a collapse that turns themselves caused. That page has the current figures.

## The trace

A trace gave each miss, GET and eviction its cause. The runs are `cold-cache --scale 0.06 --seed 23` with bundles, shortened to 95 or 110 s, with the whole freeze of 30 s and no final check.
Each ran once, on four cores of a busy machine, built with `opt-level = 2` and no LTO. So trust the counts before the times.

| seen | cause | change |
| --- | --- | --- |
| Two survivors evicted 1 to 1.7 MB of protected rows a second, from every tree. | Whole images left only once GETs were scarce, and the same pass then took 3% of the other trees' rows. A card takes several GETs to come back. | Images leave first, and take turns. |
| The trees' budget swung between 55 and 19 MB, with three nodes. | Copies of pieces read windows of 1 MiB, and kept 16 MB of those. No ledger counted them. | Without a disk a piece is at most 32 KiB, and a served replica reads it alone. |
| Rows left although images had made the room. | The room was the present rows less the ledger's overdraft, which is measured only every 50 ms. So each pass took the overdraft again. | It goes by the rows at the last measurement. |
| An image had 468 KB for 200 cards. A quarter of the tasks had thousands of cold profiles in theirs. | A busy card's span reached to the end of the store. The flush's later rows counted as appends to it, and kept its uses when they were split off. | Rows are singled out after the whole flush, and a split for a write leaves no uses. |
| Aging took 5 MB as the load began. | A tree that had been idle for 30 s kept only the rows of its first flush. | Rows age after 24 times `--flush-age`, not 6. |

| build | longest wait: start | kill | from the freeze on | protected on a survivor, MB |
| --- | --- | --- | --- | --- |
| before, by a p99 every 5 s | 11 s | 1.0 | **39** | |
| turns, aging, pieces read alone | 8.3 | 1.8 | **28** | 10 to 26, and up to 31 images out |
| small pieces, the overdraft, a cap on flushes of a third of the GETs | 1.7 | 0.5 | 1.8 | 33.7, with 18 loads a second on two nodes |
| no cold rows | 1.2 | 0.8 | 1.6 | 23.7, with no turns |

The changes of one row were measured only together. The host took 18% of the CPU in the last run, and none in the third. The third shows turns at work: no read waited 1 s in the freeze, and under 0.1 MB of protected rows left singly.
In it all images had come 0.21 s after the standbys woke for the kill, and nine in ten 0.22 s after they woke for the freeze. The longest waits were 0.53 and 0.82 s.

A card takes 1,600 bytes, where it took 2,200 with the cold rows. Its random bytes are 1,090. Shorter headers and differences of keys would save 8% by calculation, and were not built.

## Whole runs

| | target | 0.06, beside a compiler | 0.06, on shared cores | 0.5, before the last fix | 0.5, after it |
| --- | --- | --- | --- | --- | --- |
| the start's longest wait, s | | 1.6 | | 0.65 | 0.67 |
| the kill's | 3 | 1.4 | | 0.64 | 1.6 |
| from the freeze on | 3 | **56** | **3.0** as a sampled p99 | **31** | **11** |
| read p99 under 10 ms again | 6 s | **never** | **never** | **never** | not reported |
| two survivors' background GETs a second | under half | | 35 to 43 of 144 | 310 to 520 of 1,200 | |
| every row checked | | 13 million, none wrong | our timeout ended it at 116 of 144 tasks | **no** | **no** |

No read was wrong. The first run had no idle CPU, and fell behind 55 s before the freeze. Neither it nor the second had any turns, and the second's misses stayed at those of the strays. Why its reads waited 3 s was not found.
The runs at 0.5 had 32 cores. There a survivor's trees get about 340 MB of 590, and its filters take 105. So rows get 165 and need 190, and some 250 images are loaded each second.

**The last fix.** The pace of turns went by the images that were in memory when a round began. Once a shortage had evicted them all, they came back at one a second. That fits the waits of 27 s after the node's return.

**The open bug.** At 0.5 the nodes refuse 3,000 to 6,000 segments a second from the sixth second on, and apply less than the job writes. After the load, partitions are still behind their committed offsets 180 s later, beside the check's scans.
It was not traced. There are three suspects:

- The cap on flushes, which this work lowered from half of the GETs to a third. Try that first.
- The room for unflushed segments. A flush with its image and its bundle takes about a second, and a survivor has 42 MB for 57 a second, by calculation.
- Compactions that wait for the GETs which the scans use up.

**At full scale 32 cores are too few.** An earlier build of `cold-cache-with-room` left no CPU idle from its first second: workers took 15 to 18 cores, and nodes 10 to 15. It ran out of memory at 147 s.

## Which rows may leave singly

| option | why not |
| --- | --- |
| An image that does not fit waits, and evicts nobody. | Its task waits for as long as the freeze, or misses row by row. |
| Rows, until GETs are scarce. | Each evicted card is missed again within about 15 s. By the time a queue shows, the GETs of a minute are owed. |
| Rows, at a pace that GETs could make up for. | That is 0.06% a second, so a cache with a long tail would take turns for a very long time. |
| **Rows, three bytes for every two that have been newly protected since the last takeover.** | Chosen. A cache whose rows keep changing works as an LRU, and a steady working set keeps all its rows. |

Only the first two, which ran together before, and the last were built. Turns were not run on a working set with a long tail.

## Read p99

It was 13 to 50 ms in single seconds at 0.5, with no fault. At 0.06 these lookups wait each second, with three nodes:

| | before | after |
| --- | --- | --- |
| ranges that go to object storage; the strays are 6.8 | 10 to 18 | 7 to 8 |
| ids that pass a filter in vain, or were flushed just now | 2.2 to 3.6 | 2 to 2.9 |
| ranges that wait for a flush to be applied to the table | 26 to 52 | 14 to 15 |

The filters have 16 bits already, which is their most. No warm task earned a prefill: a tree that has loaded an image now gets no guess.
A flush of up to 4 MiB is applied on its own thread, and changes a span in place. Neither was timed by itself. A second table, swapped in at the commit, would end those waits, for about a sixth more memory.

## What was not changed

- **PUT bytes.** Images are 12.9 MB a second beside 15.8 of runs, and were 13.8 beside 17.2 with three nodes. Saving one with every second flush would halve that. But half of the trees would need a second GET and their runs applied, which is what made hot sets slow.
- **Small pieces cost requests:** about 135 PUTs a second, against 60. Windows have since been made smaller on small nodes, so the limit of 32 KiB may no longer be needed.
- **Prefills** stay, for a tree with no image. Without them and without loads of whole runs, six draws of `shapes --no-disk --scale 0.25 --seed 90417` had no more misses, in one overloaded run. But those draws begin with their own writes, and none with a restore.
- **Read-ahead** stays. Without it the queue of timers, draw 11, took 6.8 GETs for 1,000 reads against 4.7, in one run each.
- **That queue is no regression.** It took 3.2, 3.9 and 4.7, and the release 5.4 and 5.7, in 20 s each. Nearly all its misses come in the first 5 s, so one run says little.
- **Probation** stays, since it decides what an image has.
- **Nodes with disks** still keep no image. [The patch](alternatives/images-beside-disks.patch) was not run again.
- **Mutants** 24 to 29 still apply, but were not run again. Turns have none, and nothing shows that the simulation reaches them.

## Wrong guesses

- That aging had caused the collapse. It took almost nothing after the freeze.
- That a lookup may always end without a result, to be asked for again in a newer view. A reply's first may not, and seed 6000000000009 found that.
- That an image which has just come should always stay for a moment. With few trees all were new at once, and rows left after all.
