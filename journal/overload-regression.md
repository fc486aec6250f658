# Why does an overloaded node serve less since `ba38e00`?

**Because it read on one core.** Each wave of lookups takes [start permits](memory-holes.md#the-options) for the blocks that it could hold, and a wave of a large read could take them all.
That is [fixed](bugs/backlog-lowers-read-capacity.md). We first took it for a node near the limit of its CPU, but a collapsed cluster left two thirds of its cores idle.

**The problem.** `failover` and `rebalance` [collapsed at half scale](early-measurements.md#failures-since-then) on a contended host. In a full `failover`, slow round trips spent 50 ms in the node and none on its disk.

## Measured

`taskset -c 0-3 tidemark bench peak --scale 0.15 --rate 110000 --seconds 25 --warm-up 10 --cache-on-tmpfs`, which is a little more than 4 cores can do. The builds of a round ran at once, each on its own cores.
The tests ran beside the last two rounds.

| round | build | share of the rate held | read p99, s | ms in the node, of a slow round trip |
| --- | --- | --- | --- | --- |
| 1 | `e916ed7`; `687b240` | 0.93; 1.00 | 11; 6 | 1.4 for the second |
| | `91217ad` | 0.95 | 21 | 21 |
| 2 | three builds before `ba38e00` | 1.01, 0.99, 1.00 | 2.8, 3.6, 1.7 | 0.8, 1.1, 2.3 |
| | one soon after it | 0.97 | 18 | 12 |
| 3 | the last of those three | 0.96 | 10 | 8 |
| | `91217ad` | 0.82 | 22 | 58 |
| | with a fix to the client's search of announced reads | 0.79 | 23 | 74 |
| 4 | the same, and waves never run one by one | 0.84 | 22 | 46 |
| | the same with 64 times the start permits | **0.97** | 12 | 4.9 |
| | both | 0.98 | 12 | 5.1 |

So it is the number of permits. We have not shown that this is all of the collapses at half scale. **Wrong guess:** the client, whose CPU had risen too. That rise went with the permits.

## What followed

A pause of 2 s reproduced it on 8 cores: the node then held 0.55 to 0.67 of a rate that it had carried with ease, for good, on under two cores. With waves of a sixteenth of the permits at most it held
all of it, and so did a `rebalance` at half scale on 32 cores that had held 0.48. A fixed share would make a lone read on a small node wait for the disk after every few lookups, so a wave is sized by what is free.
