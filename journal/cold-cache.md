# Rows or blocks, and a cold start

**In short.** Nodes cache rows and not only blocks, save their hottest rows beside the files, and keep to a
budget of GETs. At a tenth of the scale, reads are fast again 7 s after a kill. At full scale that target
[is missed](early-measurements.md#failures).

**Later** the scenario was [restored](cold-cache-restored.md). All figures here are from its eased form.

## The problem

A node cached only blocks. A hot row of 350 bytes kept 4 KB alive, and a compaction scattered it among
cold ones. A node that took over had nothing, and asked storage for each row on its own.

All figures are from `cold-cache` at scale 0.1: 240 tasks, 4 nodes, 37,882 payments a second, 8 cores
of a machine with a load of 120, seed 1, **one run each**. The limit on GETs scales to 500 a second.
The figures come from each second's metrics, since the runs were stopped before the final scan, which
takes minutes within the budget. Every read was checked, and none was wrong.

| | read p99 before the kill (median second of the last 10) | GETs for misses a second, before | most GETs in a second, after | payments a second, after |
| --- | --- | --- | --- | --- |
| rows; no hot set, no budget, a GET for each block | 165 ms | 149 | **27,291** | 33,665, and p99 was still rising, past 10 s |
| blocks and a hot set of blocks | 7717 ms | 412, all that the budget left | 408 | 6598 |
| **rows and a hot set of rows** | 55 ms | 23 | **408** | 37,881 |

The first line is the failure: a tenth of the cluster sent 27,000 GETs a second and did not recover
in 30 s. Blocks could not hold the working set even before the kill, in 220 MB of cache where rows
needed 67 MB. They are in [alternatives/hot-blocks.patch](alternatives/hot-blocks.patch), a first
version that was not tuned.

## At first the target on latency was missed

The target is a p99 under 10 ms within 15 s. Read p99 in ms, for each second after the kill:

    6 191 2228 3195 4456 5210 6423 6783 3064 124 61 48 45 428 1671 1606 1458 2040 2261 2097
    1761 635 1327 1540 1286 1245 467 557 326 410 141 1130 422 132 78 115 43 154 42

- **It is not under 10 ms before the kill either.** The workload's strays, which are payments outside its
  working set, and the filters' false positives make about 16 GETs a second, by calculation. Each stalls its
  task for 110 ms, the busiest tasks most often. That is a little over 1% of payments. Sending each GET twice
  would shorten the stall to 80 ms; it was not tried. **Later** [it was](#meeting-it).
- **It is back at its old level after 11 s, and then relapses for 20 s.** The planner moves 129 more
  partitions to even out the survivors. Their warm-up, the new metadata and the compactions that were put off share
  a budget that is already full. A planner that rests after a failure is the thing to try.
  **Later** that proved [the wrong suspect](#meeting-it).
- State was 7.4 times the memory that held rows at the worst moment, and not 8.

## Meeting it

Later runs, with `tidemark bench cold-cache --scale 0.1` on 8 cores of their own. These are all that were
made. Each kept under 420 GET/s, and none had a wrong answer.

| change | memory | seed | p99 under 10 ms again after |
| --- | --- | --- | --- |
| hedged GETs | 4,000 MB; state was 7.1 times memory | 1 | 11 s |
| less memory, so that it is 8.8 to 9.1 | 3,400 MB | 2 | **never: the job collapsed** |
| strained nodes take no moves | | 2 | **never: it collapsed** |
| buffers spare proven rows; a hot set is saved once it has grown by an eighth | | 2, 3 | 13 s; **not within 30 s** |
| the same, once it has grown by a 64th | | 3, 4 | 14 s, 14 s |

The margin is thin. The takeover is over after 9 s, but strays keep close to 1% of payments slow at all
times, so some seconds pass 10 ms before the kill too. It has not run with 2,400 tasks.

- **Hedges.** The first of three GETs comes after 65 ms on average, and one alone after 110. A hedge at the
  usual 95th percentile would gain nothing where latency is spread evenly. So while misses are rare and
  latency varies widely, all three go at once. They have a quarter of the budget at most.
  **Later** [there were four](#a-margin).
- **Rows that are lost stay lost.** A page costs a GET for each run, so a node that lacks a few thousand
  spends its whole budget on them. Compactions starve, and their runs and buffers take more rows.
  One collapse began with the buffers of the takeover's flushes, which evicted a quarter of a node's
  rows within two seconds. Now buffers displace blocks and unproven rows first, and the lanes narrow
  before they reach the rest.
- **Some partitions had no hot set yet,** a minute after their start, and others lacked the last tenth.
  One that grows is now saved within seconds. The job went from 323 to 390 PUTs a second.
- **The planner** was our first suspect, and resting it did not prevent the collapse. A fixed rest would
  also leave a dead node's load uneven where nothing is cold. A node whose GETs have been in line for 2 s
  takes no move for the sake of balance, but a fresh node can relieve it.
- **The final scan** began each page with single blocks of each run. A long page now asks for its likely
  part of each run in one GET, and the scan ends in under two minutes.
- **Reads raced the hot set.** In the small test they made 50 to 146 GETs in 6 runs, and once 160, against
  a bound of 150. Now they give it 250 ms, and the blocks that bring it up to date are kept: 12 to 66 in 18 runs.

## How an answer stays right

Each flush that is published starts an *edition*. A tree's table of cached answers is right through one
edition, and each answer says since which. A snapshot uses an answer only between the two. A flush applies its
records to the table, so compactions have nothing to invalidate. Each run says the last edition that it has changes
of, so a table that is behind reads the later runs, whole, and applies them. That serves a saved hot set and a
standby that skipped manifests alike.

A compaction may drop a tombstone together with its row, and then no run tells of the delete. So the manifest
keeps the last edition that lost one. A table from before it doubts every row that may be younger than
the older runs.

Offsets were the first idea for the tag. But then the tree would have to trust its caller never to
change rows without moving the offset.

## The hot set is a file like any other

The manifest names it. That costs a second PUT for each save, and buys fencing, deletion, the rules for
orphans, and no GET where there is none. About 7 were saved a second, among 293 PUTs. It holds
values: keys alone would cost a GET each, in a tree of real size.

A partition with a hot set warms in one GET for each file and one for the hot set. A later run comes
whole, with its metadata. The 177 or so partitions of the dead node were serving again after about
3,500 GETs of all kinds.

## Beside a disk cache

At first every answer was kept. In `peak` 4% of a node's reads then hit, since the tasks' own caches take
the hottest rows, and reading the disk costs little more than keeping the answer. Now one answer in 64
is kept, until the tree has to read from storage, and rows get a quarter of the room.

`peak` at scale 0.1 and 15,000 payments a second, both sides at once on the same 8 cores, one run: 4,818
payments a core-second with rows and 4,873 without. Nodes took 1.63 and 1.62 cores, and the workers,
which are the same on both sides, 1.48 and 1.46. Runs one after the other were useless: the same
code gave 8,606 and 6,913.

## What failed

- **Cold standbys made the misses.** On a busy machine owners often suspect a primary for a moment.
  Their reads went to a standby with nothing loaded, took the whole budget and starved compactions, whose
  buffers then evicted the hot rows. The job collapsed before any node died. Such a standby now asks
  the primary first, and compactions wait for a lull before they take memory.
- **Reads ahead of all else** would starve the warm-up that answers them. So a tree's reads go behind
  its warm-up, and leave the line when it has answered them.
- **Misses that share a GET** took up to 1 MB each with no bound, and evicted what they came for.
- **Written rows pushed out read ones** before a flush could prove them. A read answer now stays
  eight times as long on probation.
- **Compactions need the budget too.** Without a disk they took 180 GETs a second, with a flush age of 10 s.
  With 5 s and smaller chunks, the preload did not finish in three minutes.

## A margin

The GET budget is full for 8 s after the kill, and that much is arithmetic: a GET for each file of 180 partitions.
The rest of the time went to what followed. `cold-cache --scale 0.1`, on new seeds; these are all the runs:

| change | misses back at their old rate after | p99 under 10 ms again after |
| --- | --- | --- |
| none that bears on it | 12 s | 12 s |
| the hot set comes before the older runs' metadata | 8 s | **15 s** |
| reads pass background GETs; four GETs for a miss, not three | 7 s | 7 s, 7 s |

- **Hot rows need no metadata.** With the hot set first, tasks go on while that loads, and find the rows that the
  hot set lacked meanwhile.
- **That alone gained nothing.** Compactions that were put off keep the budget full for another 10 s. Each stray then waited
  for a turn, and its hedges were left out because a read was in line. Strays keep nearly 1% of payments slow at any
  time, so that was enough. Now background work leaves the saved-up turns to reads.
- The first of four answers comes after 56 ms on average, against 65. Hedges still have a quarter of the budget at most.

The last two changes were not measured apart. Single seconds still pass 10 ms, with no fault too. It has not
run at full scale. **Later** it did, with 2,400 tasks. It kept to its GETs and
[missed the target on latency](early-measurements.md#failures).

## Fewer hedges

**Not kept.** Without a disk, two or three of every four GETs for misses are hedges. [A patch](alternatives/earned-hedges.patch) has each first GET pay for
half a hedge, and keeps the burst for failovers. `tidemark bench shapes --seed 1 --only 0,1,2,3,6,7 --parallel 6 --scale 0.5 --seconds 30 --no-disk` ran with both
builds on each of two machines, in opposite orders. Only draws 3 and 6 missed often enough to spend the burst.

| draw | hedges for a GET | with the patch | cold p99, ms | with the patch | warm p99, ms | with the patch |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 2.0, 2.0 | 0.9, 1.1 | 191, 205 | 375, 352 | 57, 80 | 162, 148 |
| 6 | 2.0, 1.7 | 1.1, 0.9 | 877, 1,892 | 1,163, 1,286 | 133, 13 | 178, 224 |

A task's later reads wait for its cold one, so warm reads pay too. Hedges already have at most a quarter of the GET budget. The patch is worth
trying again once a warm read no longer waits. **Later** [hedges came to be earned](node-ranges.md#measured), by all GETs.
