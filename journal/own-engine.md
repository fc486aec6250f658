# Why an engine of our own

This was decided by the project's founder before the first commit, and the figures in the first two sections
are the founder's. The programs that made them are not in this repository.
[The last section](#what-became-of-it) has figures that anyone can repeat.

## The problem

A node needs an LSM tree on object storage for each of some thousands of partitions. Writing one is much work,
and a likely place for bugs that lose data. SlateDB is such a tree already, and RocksDB is what stream jobs
use today.

## The options

One core, 2 million rows of 200 bytes in 7 runs, all of it cached. Most are single runs.

| in a second | SlateDB 0.18 | RocksDB 7.8 | a bare prototype |
| --- | --- | --- | --- |
| gets | 45,000 | 142,000 | 811,000 |
| gets of absent keys | 58,000 | 313,000 | 15 million |
| ranges of 10 rows | 12,000; at best 23,000 | 30,000 | 114,000 |
| updates, with compaction | 94,000 to 134,000 | 196,000 | 3.9 million rows in one pass of a compaction |
| cores for 1.5 million updates a second and their reads, by calculation | 52 to 77 | 29 | 7 |

The prototype had rows of one width, and no cache, compression or network. It showed only that there was room
to gain.

**A SlateDB for each task** was the serious alternative, and 600 of them did hold 1.5 million updates a
second. What spoke against it was less its speed than how it behaves when there are many of them, and when
they move:

| what was found | why it matters here |
| --- | --- |
| Opening took 2.7 s, and the first read 0.5 s more. | A task should move in under 2 s. |
| A fenced writer went on accepting writes for up to 5.9 s. | A stale owner must be refused. |
| A follower cannot be made the writer. | A standby should take over warm. |
| During compaction 11.8% of reads took over 10 ms, unless its output was cached. That is chosen by fixed ranges of keys, not by what is read. | Compactions must not slow reads. |
| 600 idle trees made 477 to 1,919 GETs a second. | An idle partition should cost nothing. |
| Trees share no budget of memory. | A node has thousands. |

Each of [the three failures at scale](first-design.md#the-problem) would have had to be fixed inside the
engine. So we wrote the tree, took libraries for what is around it, and kept SlateDB and RocksDB as
[the peers to beat](peers.md).

## What became of it

From [performance.md](../docs/performance.md) as of `fecd049`. It has the commands, and any later figures.

- For each core, Tidemark commits 2.5 to 2.9 times as many payments as embedded SlateDB, and 1.3 to 1.5 times
  as many as embedded RocksDB 11.12. **Later** that proved to rest on placing tasks by their primary, which no shipped client
  does. With tasks spread over 6 nodes, runs from outside gave 0.80 to 0.93 times.
- A task of 33 GB moves in 0.3 to 0.4 s, and a partition that is idle and stays where it is makes no request.
- **The aim of twice RocksDB was not reached, and 7 cores was far off.** The full rate takes 25, with the
  clients. Most of that is what the prototype left out: reading blocks from a disk, messages, and waking
  threads ([node-cpu](node-cpu.md), [worker-cpu](worker-cpu.md)). Compactions were only a tenth of a node's first
  profile.
- The risk was real. Our own compactions once had
  [a bug that could bring back a deleted row](compaction-policy.md#space), and the random tests had passed.
