# Random workloads

**Decision.** `tidemark bench shapes` draws workloads that are TOML files, runs their records one by one against a
model, and compares Tidemark with embedded RocksDB. [docs/benchmark.md](../lab/bench/README.md#shapes) says how to use it.

## The problem

The payments job makes three kinds of read, and the caches were tuned on those. Other realistic jobs were right and slow:
latest rows up to now, the head of a queue, ranges amid deletes, large values. Scenarios for those four would only move the
blind spot, so the generator was written from a list of what stream jobs do, without sight of the caches or the read path.

## Choices

| question | chosen | instead of |
| --- | --- | --- |
| What does a record see? | All earlier records' writes. A task prefetches for its batch, and reads one by one. | Reading a whole batch first, as the payments job does. Every record of a batch would then take the same head of a queue, and the state would depend on the timing. |
| How do dependent reads overlap? | A batch goes through one store after another, so all of its dependent reads are prefetched together. | One round trip for each. |
| When does the model run? | After the load, on the same batches. Only hashes and times are kept until then. | Beside the load, where its CPU and the labelling would be counted or would compete. |
| What is preloaded? | The live rows that the model's history leaves, oldest first. | Replaying the history, in which one overwritten value can be written millions of times. The price is that trees begin with no tombstones. |
| What is RocksDB's highest rate? | What it processes of unlimited input in 6 s. | A search by halves, with a preload for each step. It errs high where tombstones pile up: on `long-queue` RocksDB held only 87% of half of it. |
| How does a working set fit without a disk? | The model counts the distinct rows that records use, and the rate is lowered until a minute's fit. | A formula for each kind of store, which users' own files would not have. |

## What the first runs found

The store is that of `e916ed7`, but for names and fixes. The machine had a load of 45 to 90, so only ratios and collapses
count. Each figure is from one run. No answer was wrong, here or in 60 draws at a hundredth of the size.

| workload | with a disk: times RocksDB | its rate held | without a disk |
| --- | --- | --- | --- |
| `latest-rows` | 0.28 | 59% | 99% of reads reach a node; 0.14 GETs for each warm read |
| `queue-head` | 0.07 | 9% | holds 45% |
| `delete-sweep` | 0.10 | 15% | holds 2% |
| `large-values` | 0.68 | 62% | holds its rate; warm p99 of 115 ms |
| `across-entities` | 1.41 | 78% | the draw that it came from: every read reaches a node; 0.05 GETs for each warm read |
| `long-queue` | 0.14 | 10% | two draws like it held 15% and 31% |
| `large-overwrites` | 0.32 | 43% | not run |

The last three came from draws. Six draws at full size were at 0.07, 0.28, 0.36, 0.47, 0.66 and 0.88 times RocksDB.

Where a job writes fast, the tails outgrow all other memory: in `large-overwrites` the rows in memory were 1.4 times the state.
Their bound stays as shipped, RocksDB is given as much, and each draw's line says how many times memory its state was.

## A hundred draws

With [known ranges](known-ranges.md), at `2e2d878`: `tidemark bench shapes --draws 100 --seed 20270105 --against rocksdb`, shared out with `--only` among six
machines of 8 cores and 32 GB. No answer was wrong. The median is 0.81 times RocksDB, 12 draws are at 2 or more, and the best is 6.0.
Of the 100, 49 were steady. RocksDB's own read p99 passed 10 ms in 80.

| share of reads that reached a node | draws | median, times RocksDB | steady |
| --- | --- | --- | --- |
| under a tenth | 18 | 1.39 | 4 |
| up to a half | 45 | 0.88 | 25 |
| more | 36 | 0.69 | 20 |

Three things are left, and a better cache in the client mends none of them.

- **A read that reaches a node costs too much.** Draws 10 and 15 have little reuse. Their nodes' profiles are flat: three quarters is on the serving threads, half of that in
  the kernel, and no function of ours has over 3%.
- **Fast writers fall behind.** 23 draws missed their rate or did not finish, and in 18 of them the tails grew until state was at most 2.2 times memory. The four that
  we looked at (0, 5, 8 and 16) offer from about 50 to 260 MB a second to nodes of about 50 MB. We suspect that flushes are bound by that memory and storage's latency, and have not
  proved it. `large-overwrites` is the scenario. **Later** it was [proved, and mostly mended](fast-writers.md).
- **An open transaction has no bound.** Draw 89 writes about 90 MB a second and commits every 30 s. The kernel killed a worker at 4.7 GB.

## Later draws

| build | draws | median | worst | steady |
| --- | --- | --- | --- | --- |
| `93d5877`, whose nodes had 160 MiB that RocksDB lacked | 97 of seed 20270105 | 1.03 | 0.14, and five did not finish | 55 |
| `91217ad` | 100 of seed 20270107 | 1.15 | 0.34, and one did not finish | 53 |

Mending [cliffs](needless-fetches.md) has moved the median little. The usual draw does the same block reads and compactions as RocksDB, and pays on top for a round trip in each tick, an upload and a standby.
We see no design here that would do it at half of RocksDB's CPU.
