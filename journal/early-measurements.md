# Early measurements

Every figure that the manual gave until shortly after the first release, with its commit and its machine. [docs/performance.md](../docs/performance.md) has the present ones.

What has been measured, beside the targets of [the benchmark](../lab/bench/README.md). Figures in **bold** miss
theirs. No run gave a wrong answer or lost an update. Unless a section says otherwise, its figures are of a
release build (now the profile `optimized`) of `fecd049`, and each run had a new seed. Only [the next section](#shortly-after-the-first-release) is of the present
build. [The one after it](#since-the-first-version) is of builds before 0.1.0, and the others are of the first version.

The machines were virtual, and their hosts had other tenants. Trust ratios within a table more than
figures across tables. Disk caches on tmpfs depart from the benchmark's rules below full scale.

## Shortly after the first release

**For each core, `peak` does 1.23 times the work of 0.1.0, and `spread` 1.12 times. The target is 2 times.** At half scale, `peak` was steady in every 5 s of all three runs.

The two builds ran in turn on a virtual machine with 32 AMD EPYC cores and 128 GiB, which ran nothing else. Each had its best build, with `--locked --no-default-features --features lab`
and no `target-cpu`: `cargo build --profile optimized` for 0.1.0, and `scripts/build-optimized` for the present one.

```
tidemark bench peak --scale 0.5 --cache-on-tmpfs --seconds 40 --warm-up 25
tidemark bench spread --scale 0.25 --cache-on-tmpfs --seconds 40 --warm-up 25
```

| | target | 0.1.0 | now |
| --- | --- | --- | --- |
| `peak`: payments a core-second | 2 times | 17,097, 18,012, 19,110 | **22,179, 21,974, 22,421: 1.23** |
| cores of nodes; of workers | | 6.5 to 7.7; 6.7 to 7.1 | 5.5 to 5.6; 5.7 to 5.9 |
| read p99, ms | 10 | **129, 220**, 6.7 | 5.4, 5.4, 5.3 |
| the same in the worst 5 s | 10 | **356, 422, 11.6** | 5.5, 5.8, 5.5 |
| `spread`: payments a core-second | 2 times | 13,767, 13,771, 14,284 | **15,279, 15,602: 1.12** |
| cores of nodes; of workers | | 4.8 to 5.0; 4.0 to 4.2 | 4.5 to 4.6; 3.6 to 3.7 |
| read p99, ms | 10 | 5.3, 5.3, 5.2 | 6.0, 6.2 |
| the same in the worst 5 s | | 5.9, 5.4, 5.2 | 8.6, 15.7 |

The ratios are of medians. The present build ran `spread` only twice, and the host took 3.2 and 1.3% of the CPU in those runs. The host probably also disturbed the first two runs of
`peak` on 0.1.0: the third pair was the quietest, and its ratio is 1.17. [The journal](first-speed-levers.md) has every run.

This comparison does not separate the compiler's gain from the code's. Each change was measured alone on a busy machine: the [profile-guided build](profile-guided-build.md),
[fewer segments](fewer-segments.md), [the owner's filter](owner-filter.md), and [reading a range's runs at once](runs-at-once.md).

## Since the first version

These figures are from before 0.1.0. All builds here have thin LTO, and each run had a new seed.
[The journal](read-engine.md#the-distance-to-the-prototype) accounts for the distance to the targets.

| payments a core-second | target | measured |
| --- | --- | --- |
| `peak --scale 0.05` on its real disk | 2 times `e916ed7` | 14,975, 15,053, 11,287 against 11,394, 11,471, 10,203: **1.31** |
| the same `--against rocksdb`, on two machines of 8 cores | 2.5 times | **1.14, 1.26, 1.43; 1.48, 1.30, 1.42**. Our read p99 was **12 to 183** ms, and RocksDB's 9 to 1,171 |
| and `--peer-row-cache 0.45`, at `389e827` | | 1.01 and 0.91, each the median of three |
| `spread --scale 0.05 --node-count 6 --against rocksdb` | 1.5 times | **0.66, 0.63, 0.74** |

**The full `peak` holds its rate for five minutes on one machine of 32 cores, but is not steady.** One run at `91217ad`, with `--cache-on-tmpfs`, gave 19,734 payments a core-second, and all 487 million reads were right. It was
up to 6.7 s behind in its first minute, so its read p99 was **2.0 s**. Later seconds that we sampled had 6 to 40 ms. An earlier run, which shared the machine, held about 85% and was stopped.

### Failures since then

**Six scenarios hold their rate, but four miss targets for latency.** These are the first three runs of `74b794ce`, with thin LTO, and with `--cache-on-tmpfs` but for `cold-cache`.
`failover`, `rebalance` and `compaction-debt` had 32 quiet cores, and the others 10 each. [The journal](cost-of-the-fixes.md#the-failure-scenarios) has more, and two earlier commits.
It also has `58da8189`, which is later. There `failover` and `compaction-debt` were not run. The other four held their rate, and the same three of them missed targets for latency.
On `f8a1c39`, `compaction-debt` ended 30 to 91 s behind on 8 cores; it uses about 9.5. On `9981787`, `cold-cache` did not hold its rate.

| `tidemark bench` | behind at the end, s | longest pause, s | read p99 | steady again after, s |
| --- | --- | --- | --- | --- |
| `failover --scale 0.5` | 0.1 | **0.178**, 0.088, **0.110** | 6.0, 5.7, 5.8 ms | 6, 0, 0 |
| `rebalance --scale 0.5` | 0.1 | 1.4, 1.4, 1.4; move p99 **1.3** | 7.4, **20, 64** ms | 2, 2, 2 |
| `outage --scale 0.25` | 0.1 | 54, 55, 53 | 33, 34, 34 s | 12, 13, 12 |
| `compaction-debt --scale 0.25` | 0.1 | 0.049, 0.15, 0.16 | 5.8, 5.7, 5.8 ms | 0; backlog gone after 12, 11, 11 |
| `rolling-restart --scale 0.25` | 0.1 | **1.5**, 0.21, **1.8** | **55, 14, 55 ms** | 8, 14, 8 from the last restart |
| `cold-cache --scale 0.12` | 0.8, 0.2, 0.2 | **69, 74, 71** | 53, 58, 57 s | **never, 50, 74** |

**Before the fixes, `failover` and `rebalance` failed badly at half and full scale.** These ran on 32 cores with `--cache-on-tmpfs`, on the code of `91217ad`. No answer was wrong, and no update lost.

| `tidemark bench` | share of the rate held | longest pause, s | |
| --- | --- | --- | --- |
| `failover`, one run | **0.88** | **102** | 2,041 GET/s at most |
| `failover --scale 0.5` | 1.00, **0.40, 0.42** | **0.21, 251, 239** | |
| `rebalance --scale 0.5` | **0.27, 0.38, 0.31** | **133, 134, 135** | move p99 **8.7 to 9.8 s**; no stale segment applied |

In the runs at half scale the host took 11 to 15% of the CPU. `e916ed7` was not run beside them, but they had [a bug under a backlog](overload-regression.md), which has been fixed since.

These ran on 8 cores, at several commits up to `91217ad`. The journal has every run: [takeovers](takeover.md), [small nodes](memory-holes.md#the-scenarios) and
[cold starts](cold-takeover.md). Nodes of 128 MiB no longer collapse, and none of these runs took over 0.95 times its `--memory`.

| `tidemark bench` | target | measured |
| --- | --- | --- |
| `failover --scale 0.1` | pause 100 ms; read p99 10 ms in every 5 s | 32, 87, 44; 5.6, **20**, 9.6 |
| `rebalance --scale 0.1` | move p99 1 s; steady in 5 s | 0.69, 0.75, 0.80; 1, 2, 2 |
| `rolling-restart --scale 0.1` | pause 250 ms | **305**; with `--seconds 150`, nine runs had 27 and **264 to 3,195** |
| `compaction-debt --scale 0.05`; `0.1` | read p99 10 ms in every 5 s | 2.0, 4.2; **102, 24, 46** |
| `outage --scale 0.05` and `0.1` | steady in 60 s | 6 to 21 on tmpfs; 11 to **73** on a disk |
| `cold-cache --scale 0.12` | no read waits 3 s; under 10 ms within 6 s | after the kill 2.4 and 2.1 s, and **37 and 12** s; after the freeze **115 s**, and **never**. An earlier build once waited **65 s** after the kill |
| `defaults --scale 0.1 --tasks 60 --node-count 4` | steady, with no needless move | met three times |
| `many --scale 0.1` | read p99 10 ms | 9.9, 4.8, 7.2 on tmpfs; **71% of its rate** on a disk |
| `deep` | steady | met at scale 0.2; at its full rate **77%** of that on a disk, or a read p99 of **336 ms** |
| [one partition's replay](replay.md) | a million records a second | 1.02 to 1.16 million |

Since then, nodes without a disk [do recover from the freeze](bugs/no-recovery-after-a-freeze-without-disks.md). In three runs `cold-cache --scale 0.12` held its rate, and had caught up 40 to 52 s after the node's return. Reads waited up to **75 s**.

These ran again once [a backlog no longer lowered a node's capacity](bugs/backlog-lowers-read-capacity.md), on 8 cores of a busy machine whose disk others used too. Each row is one run, of `6c99432`
with the fix above, which the last row lacked. No answer was wrong. `deep` did not run on a disk again.

| `tidemark bench` | seed | rate held | read p99, ms |
| --- | --- | --- | --- |
| `many --scale 0.1 --seconds 60 --cache-on-tmpfs` | 1249840428 | all | 5.9 |
| `many --scale 0.1 --seconds 60` | 624090571 | all, after it had been 11 s behind in the warm-up | **36** |
| `deep --scale 0.15 --rate 33670 --seconds 90 --cache-on-tmpfs` | 777211617 | all | **326**, with a move of 0.54 s |
| `shapes --only 0,5 --load 8 --cache-on-tmpfs` | 20270105 | all, in both draws | draw 0 was steady; **10.4** in draw 5 |
| `many --scale 0.1`, beside several builds from scratch | 605939092 | **19%**, from the start | **153,000** |

In that last run the nodes used 1.1 cores, and a slow round trip spent 309 ms waiting for the disk and 483 ms in the node. We take it that the builds left too little of the disk, but did not measure that.

### Other workloads

**The [known cliffs](../lab/bench/README.md#known-cliffs),** before the client [knew ranges](known-ranges.md) and after, in turn on such a machine, with thin LTO:
`tidemark bench shapes --workload queue-head,latest-rows,delete-sweep,across-entities,long-queue,large-values --scale 0.5 --seconds 15 --parallel 6 --cache-on-tmpfs`.

| records a core-second | `1a64c7f` | `660206e` |
| --- | --- | --- |
| `queue-head` | 243, 243, 257; **held a quarter of its rate** | 29,813, 30,163, 30,851 |
| `latest-rows` | 10,472, 9,767, 10,106 | 37,642, 40,132, 43,268 |
| `delete-sweep` | 1,169, 1,131, 1,171; **unsteady** | 29,896, 27,592, 29,415 |
| `across-entities` | 15,944, 15,609, 15,412 | 40,518, 41,940, 39,478 |
| `long-queue` | 120, 127, 129; **held an eighth** | 13,094, 14,399, 14,403; **p99 of 16 to 21 ms at the nodes** |
| `large-values` | 7,031, 6,978, 6,975 | 8,681, 9,106, 9,151 |

**Random workloads** miss their targets. Each draw ran alone on 8 cores with a real disk, at `91217ad`.

| `tidemark bench shapes` | target | measured |
| --- | --- | --- |
| `--draws 100 --seed 20270107 --against rocksdb` | median 2 times RocksDB | **1.15**; 25 draws reach 2, and the best 11.9 |
| | worst 0.8 times | **0.34**; 20 are below 0.8. In one more our side collapsed, and RocksDB's was killed |
| | all steady | **53**; four missed their rate. RocksDB's own read p99 passed 10 ms in 90 |
| `--no-disk --seed 20270108 --draws 18` | all steady | **16** |
| `--no-disk --seed 405 --draws 32 --parallel 5` | all steady | **25** |

The worst draws write [large values](large-values.md) at hundreds of megabytes a second. State was under 8 times memory in 62 of the 100. [The journal](shapes.md#a-hundred-draws)
has earlier builds' draws, and [what was mended](needless-fetches.md) since.

## The first version, on one machine

Every scenario but `scale-out`, three times, at `d72bcc6`, on 32 Xeon cores. **These are at reduced scales,** with `--cache-on-tmpfs` but for `deep` and `cold-cache`. Each held its rate.
The runs at scale 0.1 had 8 cores each, and other runs and tests used the rest.

| `tidemark bench` | target | three runs |
| --- | --- | --- |
| `peak --scale 0.5 --seconds 120`, alone | payments a core-second | 14,893, 20,567, 19,790 |
| | read p99 under 10 ms | **20.5**, 5.3, 5.3 |
| `deep --scale 0.25`, side by side | read p99 under 10 ms | 7.4, 7.6, 7.5 |
| | the move under 2 s | 0.66, 0.52, 0.55 |
| | write amplification at most 8; 3 bytes a row | 3.7, 4.3, 4.8; 2.4 |
| `rebalance --scale 0.1` | move p99 under 2 s | 0.69, 0.71, 0.66 |
| | steady within 5 s; stale segments refused | 1 s and 24 of 24, in each |
| `compaction-debt --scale 0.1` | at most 12 runs; backlog gone within 120 s | 12; 19, 21, 23 |
| | read p99 under 10 ms in every 5 s | **13.6**, 4.5, **18.8** |
| | memory over budget, at most 1 | **1.74, 1.74, 1.71** |
| | state over the memory that holds rows, 8 | **5.8, 6.3, 6.5** |
| `failover --scale 0.15`, on 8 cores | no pause over 250 ms | 87, 50, 91 |
| | read p99 under 10 ms in every 5 s | 7.5, 7.2, 8.3 |
| | at most 2,000 GET/s | 554, 503, 524 |
| the same on 16 cores | the pause; the p99 | 87, 66, 86; 6.1, 6.1, **12.1** |
| `fecd049` beside those | the same | 74, **569**, 128; **27** (during a build), 6.5, 7.2 |
| `cold-cache --scale 0.1`, [eased](#the-eased-cold-cache) | at most 500 GET/s at this scale | 400, 391, 387 |
| | read p99 under 10 ms within 15 s | 7, 8, 13 |
| | (the longest wait, s) | 6.4, 7.0, 10.1 |
| `outage --scale 0.1` | steady within 60 s of each return | 7.0, 7.0, 6.6 |
| | memory over budget, at most 1 | **1.91, 1.75, 1.98** |
| | state over the memory that holds rows, 8 | **5.4, 5.4, 5.2** |
| `many --scale 0.1` | read p99 under 10 ms; no idle request | 5.4, 5.4, 5.6; none |
| `rolling-restart --scale 0.1` | the pause; read p99 in the worst 5 s | 41, 39, 52 ms; 8.3, 6.9, 9.0 |

**`deep` ran once at its full size,** alone. It held its rate, and moved in 0.35 s, with a write amplification of 6.1. Read p99 was **383 ms**, worse than in
[the three runs before](#one-deep-task): it took 7 s to catch up after the move, and had 3 slow seconds later. Its median second was as theirs, 15 ms.

Some runs were of `ccbdc2e`, the commit before. `deep` on only 8 cores, beside builds and stress tests, held **92%** of its rate and fell **a minute** behind.
Two of `rebalance`, on as busy a machine, were steady after 1 and **19** s. And [the baseline](#against-the-baseline) took turns with it, on EPYC cores whose disk
seems to have been contended:

| `peak --scale 0.05 --seconds 15 --warm-up 12`, thin LTO | baseline | `ccbdc2e` |
| --- | --- | --- |
| payments a core-second | 4,568, 5,586, 4,631 | 9,639, 6,522, 5,054 |
| read p99, ms | **166, 21, 115** | 9.5, **19, 139** |
| growth of compaction debt, MB | **0.1**, none, none | **1, 4, 4** |

That is 41% more by the medians, and only 9% in the worst pair.

## The peak

**One machine of 32 cores is steady at half of the peak, and cannot carry all of it.** Three runs each, on EPYC
cores that ran nothing else:

```
tidemark bench peak --cache-on-tmpfs --scale 0.5 --seconds 120      # and 0.75
tidemark bench peak --cache-on-tmpfs
```

| | scale 0.5 | scale 0.75 | target |
| --- | --- | --- | --- |
| tasks, and state | 300, 16 GB | 450, 24 GB | 600, 32 GB |
| updates a second | 750,000 in each | 1,125,000, 1,125,000, **1,112,000** | 1,500,000 |
| payments a core-second | 14,848, 14,896, 13,945 | 15,731, 15,478, 16,772 | |
| cores: nodes, workers, the rest | 9.0, 8.0, 2.6 | 13.7, 10.4, 3.6 | |
| read p99, ms | 6.8, 6.3, 7.4 | **175, 119, 6,783** | 10 |
| read p99.9, ms | 14, 10, 25 | 346, 223, 29,600 | |
| commit p99, ms | 101, 101, 102 | 227, 173, **6,783** | 250 |
| state over the memory that holds rows | 9.0, 9.1, 9.1 | **7.8**, 8.6, **5.3** | 8 |
| most runs in a tree | 11, 10, 10 | 12, 12, 12 | 12 |
| growth of compaction debt | none | none, none, **2.2 GB** | none |
| seconds that the host kept the CPUs waiting, over both runs | 45, 7, 64 | | |

**At full scale none of three runs finished.** Each committed about nine tenths of the rate, and its slowest tasks fell 50 to 64 s behind. After 86 to 112 s the
machine's 128 GB, which also held the disk caches and both stand-ins, were used up, and we stopped it. So their final state was not checked; their reads were right.
An earlier run, of 60 s on Xeon cores at `bd3a007` or `7cc27c5`, held the rate at 20,328 payments a core-second, with a read p99 of **6 s**.

**The bottleneck is CPU,** and no one function [has much of it](node-cpu.md#the-third-pass). Reads get slow once about 27 of the 32
cores are in use, and first during [waves of compactions](stalls.md#waves-of-compactions).

**[Separate machines](#failures-at-the-full-rate) carry all of it,** for its five minutes, but not within 10 ms. There were two runs:

| `peak`, as written | two runs | target |
| --- | --- | --- |
| updates a second | 1,500,000 in each | 1,500,000 |
| payments a core-second | 18,143, 17,349 | |
| read p99, ms | **33, 54** | 10 |
| commit p99, ms | 114, 134 | 250 |
| most runs in a tree | 10, 12 | 12 |
| growth of compaction debt, MB | **30**, none | none |

![The first of those runs](plots/peak.svg)

**On a real disk, a twentieth is steady, and a tenth holds its rate** with a p99 of **10 to 69 ms**: see the next table. Offered more than it can
carry, [a disk stays at its limit](overloaded-disk.md).

## Against embedded engines

**With tasks spread over the nodes, Tidemark does less for each core than embedded RocksDB.** It does more only with
[`workers.by_primary`](../lab/bench/README.md#your-own), which puts tasks that have the same primary on the same workers. The Rust client [now ships that](../docs/reference/rust-client.md#assigning-tasks-to-workers), and RocksDB has since been [tuned again](peers.md#rocksdb-again-and-a-row-cache). These runs
were made from outside the project, at `e916ed7`:

| tasks | payments a core-second, over RocksDB's: three runs |
| --- | --- |
| spread over 6 nodes, as with our clients | **0.80, 0.82, 0.93** |
| placed by their primary | 1.30, 1.37, 1.86 |

Our own runs below all placed tasks by their primary, as `peak` does. They were on 32 EPYC cores that ran nothing else, on a real disk and with the same memory. Both sides held the rate in every round. This and the next
section are of `4f3d55e`, which differs from `fecd049` only in how `verify` waits. All sides were built for that processor, and with thin LTO to save time.
[peers.md](../lab/peers/README.md) has the settings, what the comparison leaves out, and [restores beside moves](../lab/peers/README.md#restoring-from-the-log).

```
CARGO_PROFILE_OPTIMIZED_LTO=thin CARGO_PROFILE_OPTIMIZED_CODEGEN_UNITS=16 scripts/build-peers
target/optimized/tidemark bench peak --scale 0.05 --seconds 15 --warm-up 12 --against rocksdb      # and 0.1
target/optimized/tidemark bench peak --scale 0.05 --seconds 15 --warm-up 12 --against slatedb --rate 15000
```

| peer | payments/s | a core-second: Tidemark | the peer | ratio | read p99, ms: Tidemark | the peer |
| --- | --- | --- | --- | --- | --- | --- |
| RocksDB, target 1.0 | 25,256 | 12,386 | 9,000 | 1.38 | 7.8 | 14.0 |
| | | 11,929 | 9,195 | 1.30 | 8.2 | 11.1 |
| | | 11,815 | 9,008 | 1.31 | 8.4 | 12.6 |
| the same at scale 0.1 | 50,506 | 10,848 | 7,855 | 1.38 | **31** | 55 |
| | | 12,028 | 8,255 | 1.46 | **10.4** | 45 |
| | | 10,091 | 7,136 | 1.41 | **69** | 3,359 |
| SlateDB, target 2.5 | 15,000 | 9,585 | 3,359 | 2.85 | 6.5 | 16.9 |
| | | 8,558 | 3,078 | 2.78 | 6.6 | 18.3 |
| | | 7,600 | 3,063 | **2.48** | 7.7 | 24.8 |

The aim of twice RocksDB is **not reached** even so. The runs are short and small, since one disk cannot stand in for a cluster's. Tidemark's CPU
includes its standbys and its uploads, and RocksDB has neither. What is left is the nodes' reads from the disk cache, about 1.1 for each
payment, and the cost of each message.

## Against the baseline

[The baseline](baseline.md), at the tag `baseline`, took turns with those runs:

```
tidemark bench peak --scale 0.05 --seconds 15 --warm-up 12
tidemark bench peak --scale 0.25 --seconds 15 --warm-up 12 --cache-on-tmpfs
```

`peak`'s own settings have changed since. The tasks' caches have 1,300 MB in place of 600, and tasks of one primary are
[placed on the same workers](../lab/bench/README.md#your-own). Both are within the rules, and open to any job. The middle column has the old ones.

| three runs each | baseline | now, with the baseline's settings | now |
| --- | --- | --- | --- |
| **scale 0.05, real disk** | | | |
| payments a core-second | 7,755, 7,594, 8,240 | 11,049, 12,006, 10,997 | 12,386, 11,929, 11,815 |
| read p99, ms | **10.7, 28.5**, 9.9 | 8.6, 8.2, 9.3 | 7.8, 8.2, 8.4 |
| read p99.9, ms | 16, 125, 14 | 12, 12, 27 | 10, 11, 13 |
| write amplification | 2.7, 2.9, 2.8 | 3.8, 3.6, 4.0 | 2.9, 3.4, 3.8 |
| growth of compaction debt, MB | **0.3**, none, none | **0.4, 0.6, 5** | none, none, **13** |
| resident memory, MB | 1,333 to 1,349 | 734 to 741 | 769 to 773 |
| **scale 0.25, tmpfs** | | | |
| payments a core-second | 12,559, 11,322, 11,094 | | 14,456, 15,273, 16,156 |
| read p99, ms | 6.3, 6.7, 6.6 | | 6.2, 6.3, 6.1 |
| write amplification | 2.9, 3.3, 3.1 | | 4.0, 3.6, 3.9 |
| growth of compaction debt, MB | **13**, none, **5** | | **7, 1, 41** |
| seconds that the host kept the CPUs waiting, in all of a turn | 4, 25, 2 | | 4, 65, 62, in turns four times as long |

By the medians that is 54% more on a real disk, or 42% with the old settings, and 35% more on tmpfs. The series before this one, on nearly the same code, found 52%, 34% and 21%:
take the differences for noise. Amplification is higher in these 15 s, probably since they hold the first large compactions. Over the two minutes above it is 2.6 to 2.7.

## One deep task

`tidemark bench deep`, at its 33 GB and for its 10 minutes, on a real disk and 32 Xeon cores. During the second run, tests used 8 of those, and not the disk.

| | three runs | target |
| --- | --- | --- |
| updates a second | 100,000 in each | 100,000 |
| read p50, ms | 5.6, 5.3, 6.0 | |
| read p99, ms | **73, 43, 159** | 10 |
| commit p99, ms | 142, 116, 212 | 250 |
| the move, s | 0.44, 0.32, 0.44 | 2 |
| most runs | 11, 11, 11 | 12 |
| write amplification | 6.0, 5.7, 6.1 | 8 |
| filters and indexes, bytes a row | 2.34, 2.38, 2.37 | 3 |

**It is not steady.** The bottleneck is the task's one loop: it reads a batch, waits, and processes it, with little slack at 40 times its real rate. So it catches up slowly
after the move, and after [each aborted transaction](stalls.md). The median second has a p99 of 15 to 19 ms.

On an earlier build, one partition was [replayed](replay.md) at **488,000, 418,000, 459,000** and 518,000 records a second, against a target of 500,000. A compaction goes at
about 70 MB/s, so the tree reaches its cap of runs, and flushes then wait. A bulk load goes at 519,000 to 551,000, and
its neighbours' read p99 stays under 2 ms.

## TLS

On an earlier build, TLS and tokens cost about 6% of the payments for each core, and 16% in the worst pair. Nodes and workers
share that evenly. Three pairs took turns on 8 Xeon cores, at 150,000 updates a second, while other work ran on the rest
of the machine. Object storage and the log had no TLS in either.

```
tidemark bench peak --scale 0.1 --seconds 25 --warm-up 10 --cache-on-tmpfs --seed 4401 [--secure]
```

| seeds 4401 to 4403 | without | with |
| --- | --- | --- |
| payments a core-second | 13,521, 15,199, 12,482 | 12,755, 12,814, 11,795 |
| cores: nodes | 2.17, 1.92, 2.36 | 2.30, 2.24, 2.47 |
| cores: workers | 1.56, 1.40, 1.69 | 1.66, 1.70, 1.82 |
| read p99, ms | 5.7, 5.9, 6.3 | 5.6, 7.3, **13.4** |

The runs without TLS differ by 22% among themselves, so take the cost as rough. The last run with it
missed the target of 10 ms, and we have not found out whether TLS or a neighbour was the cause.

## Failures

### Failures at the full rate

The scenarios as they are written, three times each, [on separate machines](../lab/bench/README.md#on-several-machines). Each of 4 nodes had 8 cores, and its disk cache on tmpfs.
The workers had 9 machines of 4 cores, and the stand-ins and checkers 8 of 3. The network was [as below](#scaling-out). Each column had machines of its own, and one node of the
second lost 12 to 21% of its CPU to its host. The node that failed was the primary of the busiest task. Every run held its rate, and 4.2 billion reads were checked.

```
tidemark bench SCENARIO --listen ... --nodes ... --s3 ... --logs ... --checkers
```

| scenario | target | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| `rebalance` | (read p99 before the fault, ms) | 17 | 36 | 21 |
| | move p99 under 2 s | 1.43 | 1.31 | 1.19 |
| | every stale segment refused | 180 of 180 | 180 of 180 | 180 of 180 |
| | steady within 5 s; each caught up in 2 | **never** | **never** | **never** |
| `compaction-debt` | (read p99 before) | 15 | 75 | 22 |
| | at most 12 runs | 12 | 12 | 12 |
| | read p99 under 10 ms in every 5 s | **39** | **103** | **62** |
| | memory over budget, at most 1 | **1.73** | **1.67** | **1.67** |
| | backlog gone within 120 s | 32 | 40 | 36 |
| `failover` | (read p99 before) | 14 | 36 | 11 |
| | no pause over 250 ms | **1,581** | **582** | **823** |
| | read p99 under 10 ms in every 5 s | **202** | **218** | **457** |
| | at most 2,000 GET/s | 1,018 | 1,335 | 1,206 |
| `cold-cache`, [eased](#the-eased-cold-cache) | (read p99 before) | 24 | 48 | 29 |
| | at most 5,000 GET/s | 3,656 | 3,648 | 3,642 |
| | read p99 under 10 ms within 15 s | **never** | **never** | **never** |
| | (back to tens of ms after, s) | 17 | 9 | 11 |
| | (the longest wait, s) | 14.9 | 8.0 | 9.4 |
| `outage` | (read p99 before) | 8.0 | 8.3 | 6.7 |
| | steady within 60 s of storage's return | 13 | **73** | 12 |
| | the same, after the wipe | 56 | **never**; caught up in 50 | 45 |
| | memory over budget, at most 1 | **1.82** | **1.92** | **1.84** |
| | state over the memory that holds rows, 8 | **4.6 to 4.7** in all three | | |

![The third run of failover: the rate and the read latency while one of four machines is killed and another is frozen](plots/failover-apart.svg)

The bottlenecks:

- **Latency before any fault** is over 10 ms on these machines at these rates. That alone keeps `rebalance` and `cold-cache` from being steady.
- In **`failover`**, standbys cover the first 4 s. Pauses come as the survivors claim the partitions and the tails are sent again, and
  when the frozen node comes back, which has [since been fixed](move-target.md). One earlier run, with 64 cores for the workers, had 614 ms and a p99 of 171.
- In **`compaction-debt`**, an earlier run's worst seconds followed the release, when compactions wrote 1 GB/s.
- In **`cold-cache`**, reads wait for the survivors' GET budget.
- **Memory** is resident size over `--memory`, and is 1.4 to 1.6 in `peak` too. Indexes, filters and unflushed segments take 70% of these budgets, and
  [what is not counted](memory.md#what-is-not-counted) is more than the rest. The node of 2 GB in `deep` stayed within 1.03 times its budget.

### The eased cold-cache

**The figures for `cold-cache` in this page's tables are from an eased form of it,** and do not compare with a run today. It had half the
working set, which did not drift, and tasks read all of it before the warm-up. Flushes came every 10 s and not 5, repeats were at most 1 s old
and not 2, and no second node froze. Its target was 15 s, where it is now 6, and it had none for the longest wait.

**As it is now, it misses its targets by far.** It has run only twice, with a debug build on a busy machine. Neither run gave a wrong answer or
lost an update. [The journal](cold-cache-restored.md) has more.

| `cold-cache` | `--scale 0.02` | `--scale 0.05` |
| --- | --- | --- |
| at most 100 and 250 GET/s at these scales | **135** | **257** |
| no read waits over 3 s | **81** | **252** |
| read p99 under 10 ms within 6 s | **never** | **never** |
| state over the memory that holds rows, 8 | **1.5** | **4.5** |

### On one machine, at small scales

Each run had 8 Xeon cores, and `--cache-on-tmpfs` unless the scenario has no disk. Other runs used the rest of the machine.

| scenario and options | measured |
| --- | --- |
| `failover --scale 0.15`, four runs | pause **324, 336, 643 and 614 ms**; read p99 in the worst 5 s **11.8, 17.7**, 9.8 and **10.9** ms; up to 585 GET/s |
| `rolling-restart --scale 0.1`, one run | pause 39 ms; read p99 6.3 ms |
| `failover --scale 0.15` at `2e44860`, three runs | pause 73, 101 and 97 ms; read p99 in the worst 5 s **12.0, 10.3, 10.3** ms |
| **Earlier builds, `530c714` to `f18c240`, one run each** | |
| `failover --scale 0.15` | pause 49 ms; read p99 8.2 ms |
| `rebalance --scale 0.25 --seconds 30 --warm-up 8` | move p99 1.19 s; 42 of 42 stale segments refused; steady in 2.0 s |
| `compaction-debt --scale 0.1 --tasks 120` | 12 runs; read p99 4.9 ms; backlog gone in 27 s; memory **2.1 times** |
| `cold-cache --scale 0.1`, [eased](#the-eased-cold-cache), two runs | under 10 ms again in 7 s; 396 GET/s, of 500 at this scale |
| `outage --scale 0.2 --tasks 600` | steady in 6 s, and in 17 s after the wipe; memory **1.9 times** |

In all four runs of `failover`, neither the kill nor the freeze made a read wait over 120 ms. The pause came 3 to 5 s after the frozen node woke.
It has [since been fixed](move-target.md).

The journal has each failure without its defence: [the stale owner](failover.md#without-the-defences), [compaction debt](compaction-debt.md),
and [the cold cache](cold-cache.md).

## Many idle tasks

`many`, as written, on [the same machines](#failures-at-the-full-rate): the full rate, beside 5,400 idle tasks.

| | three runs | target |
| --- | --- | --- |
| updates a second | 1,500,000 in each | 1,500,000 |
| payments a core-second | 21,503, 20,721, 20,207 | |
| read p99, ms | **23, 37, 22** | 10 |
| commit p99, ms | 110, 114, 111 | 250 |
| requests for idle tasks | none, **12**, none | none |

We did not trace those 12. Earlier runs at a tenth of the scale had none, **1,167** and **9,407**: see [the journal](idle-tasks.md). Beside its indexes, its filters and the
caches, an idle partition takes 34 KB of the 64 allowed, for owner, primary and standby together: `cargo test -p tidemark-sim --test idle -- --nocapture`.

## Scaling out

This section is of earlier builds. The full rate has run [on separate machines](../lab/bench/README.md#on-several-machines): 600 tasks, 150 workers, 1.5
million updates a second and 32 GB. Every answer was checked. None was wrong, and no update was lost.

**The hosts set the latency.** They were virtual EPYC machines with other tenants, and some lost over a core to
them. All traffic went through a tunnel in each machine, whose one thread was three quarters busy on the busiest. A
bare round trip took 1.3 ms at rest, and under load had a p99 of 3 to 9 ms. The hosts are rated at about 100 MB/s between a pair.
So read p99 was over 10 ms at the full rate even with nothing wrong. At full scale the workers had 8 machines of 8 cores, and the stand-ins and checkers 8 of 4.

### 4, 16 and 32 nodes

Each node had a machine of 4 cores, 94 MB of memory and its disk cache on the machine's disk. The other
machines were in proportion. There were three runs on 4 nodes and one on each of the others, at `573354c`:

```
tidemark bench peak --scale 0.125 --node-count 4 --seconds 40 --listen ...     # or 0.5 and 16, or 1 and 32
```

| nodes | 4 | 16 | 32 |
| --- | --- | --- | --- |
| **at the peak's load** | | | |
| updates a second, for each node | 46,900 | 46,900 | 46,900 |
| payments for a second of a node's core | 14,000 to 17,200 | 16,400 | 15,500 |
| read p99, ms | **11.8 to 16.1** | **29.6** | **17.4** |
| the busiest node, of the mean | 103 to 106% | 107% | 107% |
| **at three times that, with `--rate`** | | | |
| updates committed, for each node | 121,000 to 131,000 | 128,000 | 129,000 |
| updates applied, for each node | 109,000 to 114,000 | 90,000 | 81,000 |
| that, as a share of the figure at 4 | | 80% | **72%** |

At the peak's load each node keeps all its throughput. Overloaded, 32 nodes **miss** the target of 80%. What
is committed and not applied piles up in the tails, so only the applied rate could last. The nodes were
refusing segments for lack of memory, with a third of their cores idle. Why that bites harder among
more nodes is not known. Flushes were [throttled when memory was short](reclaiming.md#what-else-was-in-the-way) then, and no
longer are. This has not run again since.

### Doubling, and a machine destroyed

`scale-out`, at the full rate, with the disk caches on tmpfs. The machine that was destroyed was the primary of the busiest task.

![The rate and the read latency while 16 nodes become 32, and one is destroyed](plots/scale-out.svg)

| | 16 nodes become 32 | a machine is destroyed |
| --- | --- | --- |
| the rate | held | held |
| the longest wait for a read | **489 ms**; 242 in an earlier run | 176 ms |
| the load is even again after | 20 s | 10 s |
| reads that waited for object storage | none | none |
| the most GETs in a second | 8,663 | 1,583 |

Read p99 was 17.5 ms in the worst 5 s. No state passes between nodes: after a minute, the open connections
of four new ones had brought each 0.1 to 0.5 MB from other nodes, and 360 to 980 MB from object storage.

### A thousand nodes

In simulation, with 100,000 partitions in 16,384 slots, and one task in a hundred ten times as busy as the rest:

```
cargo test -p tidemark-cluster --test faults -- --ignored --nocapture
```

| | the busiest node, of the mean | GETs a second | PUTs a second |
| --- | --- | --- | --- |
| the first 40 s of load | 567%: an imbalance must [last two minutes](lasting-load.md), unless the members change | 3,500 | 1,000 |
| the 9 s after ten nodes die | 561%, then 112% | up to 5,100 | up to 2,200 |
| at rest | 112% | 3,500 | 1,000 |

There are about 10 listings a second throughout. [sizing.md](../docs/sizing.md) goes on from these figures to 20 TB.

## Kafka Streams

### The payments job

`scripts/kafka-example payments` runs the main job with `exactly_once_v2`, four tasks and two threads. Each payment looks its id up in a window store, updates a profile of 400 bytes,
reads its card's newest 10 events of 300 bytes, and adds one. Cards follow Zipf 0.99, with a new seed for each run. Every score is checked against a model, on both stores.

Both have 512 MiB for 4 GiB of state, which LZ4 halves, and read the same disk directly. Tidemark has 128 MiB in the client and two nodes of 192, 1 ms away. RocksDB has one cache, prefix Bloom filters, leveled compaction and
blocks of 16 KiB. Each job has 1 GiB of heap besides. The stores take turns: each works off a backlog, and is then fed at half of RocksDB's rate, for the p99 from when a payment is due until its score is committed.

| events a card (`--depth`) | store | thousands a second for each thread | for each core, nodes included | p99, ms | garbage collection, % of the instance's CPU |
| --- | --- | --- | --- | --- | --- |
| 10 | RocksDB | 2.1, 2.0, 2.1 | 2.8, 2.8, 2.8 | 178, 120, 117 | 0 |
| | Tidemark | 11.5, 11.5, 11.7 | 7.6, 7.4, 8.0 | 168, 141, 142 | 28, 30, 28 |
| 100 | RocksDB | 6.0, 6.1 | 6.8, 6.8 | 127, 125 | 0 |
| | Tidemark | 20.3, 16.7 | 11.9, 10.2 | 132, 143 | 33, 21 |
| | in memory, as the floor | 70.7, 73.0, 70.9 | 41.8, 44.4, 43.5 | | 17, 13, 16 |
| 1,000 | RocksDB | 9.0, 3.7, 3.9 | 8.7, 3.8, 3.9 | 238, 164, 194 | 0 |
| | Tidemark | 12.7, 13.2, 12.6 | 6.8, 7.0, 6.7 | 206, 146, 180 | 27, 24, 30 |

**The targets are met only in part.** For each thread Tidemark has 5.6, 3.1 and 3.2 times RocksDB's rate by the median turn, where the target is 4. For each core it has 2.7, 1.6 and 1.7 times, against 2. Its p99 is up to 21% above RocksDB's, against 10%.
Garbage collection should be under 5%. No run of 30 minutes (`--turns 1 --seconds 1800`) has been completed. With state that RocksDB caches whole (`--state-megabytes 256`) the target is 2 times its rate. On a busy machine Tidemark had 1.4, 0.9 and 1.0 times, on about the same CPU.

These are from 32 cores of a virtual AMD EPYC, with release builds of the nodes, `--warm-up 15`, turns of 9 to 15 s and 3 to 4 s for the p99. The host was busy at times.
A job that waits for nodes gains from larger polls: `max.poll.records=10000` made this one about a third faster. [The journal](kafka-payments.md) says what else is left.

### Every kind of job

`scripts/kafka-example operators` runs each kind of stateful job on RocksDB and then on Tidemark, and compares their output. The nodes are 1 ms away, keys are drawn evenly, and the state
is at least four times `tidemark.memory.bytes`, which `--megabytes` sets. RocksDB has filters, and a cache of 1 GiB. Two threads, the broker, two nodes and object storage at 20 to 200 ms share 8 cores.
With `--equal-megabytes 512`, both have that much memory in all and read a disk directly, and the state is 8 times that. That form has not been measured yet.

**The targets are missed.** They are 0.8 of RocksDB's rate for each job, 1.2 for the median, and 0.5 for a job that rehearses (\*). Misses are in bold.
With 32 MiB there are 7 of 31 at 0.8 or more, and a median of 0.65. With 96 MiB there are 7 of 7 at 0.8 or more, and a median of 0.91.

Rates are thousands of events a second, on RocksDB and on Tidemark. CPU is µs for each event: on RocksDB, and in the instance + the nodes. An empty cell was not run. The outputs were the same in every row.

| job | 32 MiB: rates | ratio | CPU | tails full | 96 MiB: rates | ratio | CPU | tails full |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `aggregate` | 85, 63 | **0.74** | 32, 49 + 17 | 1% | 67, 72 | 1.08 | 44, 36 + 15 | 0% |
| `repartition` | 67, 52 | **0.77** | 43, 65 + 17 | 0% | | | | |
| `table-aggregate` | 25, 24 | 0.94 | 99, 113 + 30 | 0% | | | | |
| `cogroup` | 53, 57 | 1.07 | 49, 46 + 18 | 0% | | | | |
| `tumbling` | 107, 74 | **0.69** | 26, 35 + 10 | 8% | 82, 74 | 0.91 | 39, 39 + 14 | 0% |
| `hopping` | 82, 46 | **0.55** | 37, 40 + 12 | 36% | | | | |
| `sliding` | 76, 60 | **0.79** | 36, 34 + 10 | 27% | | | | |
| `sessions` | 73, 65 | 0.88 | 34, 38 + 14 | 10% | | | | |
| `suppress` | 29, 24 | 0.83 | 69, 80 + 17 | 0% | | | | |
| `windows-on-close` | 167, 72 | **0.43** | 18, 28 + 8 | 30% | 70, 58 | 0.82 | 44, 49 + 18 | 0% |
| `sliding-on-close` | 90, 54 | **0.61** | 29, 29 + 14 | 31% | | | | |
| `sessions-on-close` | 90, 59 | **0.65** | 28, 29 + 18 | 38% | | | | |
| `stream-table-join` | 198, 155 | **0.78** | 13, 16 + 6 | 8% | | | | |
| `table-join` | 61, 69 | 1.13 | 44, 30 + 22 | 1% | | | | |
| `foreign-key-join` | 47, 44 | 0.94 | 54, 50 + 22 | 0% | | | | |
| `inner-join` | 122, 92 | **0.76** | 21, 16 + 9 | 41% | | | | |
| `left-join` | 95, 65 | **0.68** | 27, 24 + 13 | 19% | | | | |
| `outer-join` | 83, 54 | **0.65** | 31, 28 + 16 | 26% | | | | |
| `pipeline` | 98, 63 | **0.64** | 28, 27 + 16 | 30% | | | | |
| `deduplicate` | 119, 110 | 0.92 | 22, 15 + 3 | 36% | | | | |
| `retention` | 160, 90 | **0.56** | 18, 22 + 8 | 36% | | | | |
| `timers` | 187, 84 | **0.45** | 18, 21 + 7 | 43% | 110, 90 | 0.82 | 32, 30 + 15 | 0% |
| `timeouts` | 98, 63 | **0.64** | 28, 30 + 14 | 25% | | | | |
| `sweep` | 153, 81 | **0.53** | 19, 24 + 11 | 32% | 80, 76 | 0.95 | 37, 34 + 22 | 0% |
| `json-field` | 184, 93 | **0.50** | 15, 17 + 7 | 38% | 91, 89 | 0.98 | 34, 29 + 17 | 0% |
| `avro-field` | 210, 100 | **0.48** | 14, 14 + 7 | 35% | | | | |
| `protobuf-field` | 206, 104 | **0.50** | 15, 16 + 6 | 34% | | | | |
| `composite-key` | 196, 91 | **0.47** | 15, 19 + 7 | 38% | | | | |
| `time-bucket` | 239, 93 | **0.39** | 13, 15 + 8 | 41% | 111, 102 | 0.91 | 32, 28 + 16 | 0% |
| `prefix-scan` | 124, 78 | **0.63** | 20, 24 + 17 | 20% | | | | |
| `chained-key` | 166, 86 | **0.52** | 16, 20 + 10 | 31% | | | | |
| `list-field` \* | 129, 46 | **0.36** | 26, 28 + 18 | 43% | | | | |
| `hashed-key` \* | 195, 87 | **0.45** | 16, 19 + 8 | 39% | | | | |
| `hashed-chain` \* | 158, 72 | **0.45** | 18, 22 + 10 | 22% | 78, 59 | 0.76 | 37, 44 + 21 | 0% |

Each row is one run, at `00a0df7` (a few commits later for `suppress`, `table-join` and 96 MiB), on a virtual machine whose speed varied threefold. So compare only within a row and a size, and take 30% for noise. The runs with 96 MiB had a slower machine than most of the others, which also spares the tails.
With 32 MiB the tails cap an instance near 45 MB of writes a second, which is less than [they should be sized for](../docs/kafka-streams-speed.md#memory). [The journal](kafka-speed.md) says what else is left.

`table-join` has no record caches. With caches that evict, Kafka Streams 4.4.0 [can join stale rows](kafka-speed.md#wrong-guesses), on RocksDB too.

### The example job

The [example job](../clients/kafka-streams/example/src/main/java/dev/tidemark/example/FraudTopology.java) has six stores: for
deduplication, an aggregate, windows, sessions and a join. One instance, the broker, two nodes and object storage at
20 to 200 ms share 8 cores. Disks are in memory, and the network is loopback: to have the same, put
`taskset -c 0-7` before a command and `--dir /dev/shm` after it. Both kinds of store have Streams' defaults, and take turns.
[The journal](kafka-example.md) says how the runs were made fair.

**Throughput**, in thousands of events a second, with two threads and a million cards. It was measured before the cache had known
ranges, which [cost this job about a tenth](known-ranges.md#in-java):

| `scripts/kafka-example throughput` | RocksDB | Tidemark | ratio |
| --- | --- | --- | --- |
| `--events 300000` | 17.5, 17.5, 21.8 | 33.2, 37.8, 40.1 | 2.15 |
| `--sessions no` | 42.2, 44.5, 52.8 | 56.5, 65.7, 69.9 | 1.48 |
| `--sessions no --keys even --runs 2 tidemark.memory.bytes=32000000` | 17.6, 22.3 | 20.3, 19.5 | 1.00 |

Busy sessions are RocksDB's worst case, so the second row says more. There Tidemark takes more CPU for each
event, which that command prints too: 65 µs in the instance and 6 in the nodes, against 54. It is faster because some of that is off the stream
threads. In the last row a cache is of little use, and the tails were full at times. All these jobs have little enough
state for the nodes' memory.

**A move** of one task with 5 GB of state to a new process with an empty disk, from its assignment until an event
has been through its stores:

| `scripts/kafka-example move` | RocksDB | Tidemark |
| --- | --- | --- |
| after a clean stop | 70 s, 94 s | 1.56 s, 1.46 s, 1.66 s |
| `--by kill --runs 1` | 66 s | 1.43 s |

That is 45 to 64 times sooner. After a kill the assignment itself comes `session.timeout.ms` later, and a
transaction that was open must time out too; in this run none seems to have been. The command begins with an import of those
5 GB, in one partition, which took 135 to 150 s.

## Experimental compaction pacing

Against RocksDB, for each core, a build with it had 1.60 in `peak`, 0.89 in `spread`, and in `shapes` a median of 1.30 and a worst of 0.86.

## Of 0.1.0 or before, on shared machines

| `tidemark bench` | target | measured |
| --- | --- | --- |
| `peak --scale 0.05 --against slatedb --rate 15000` | 2.5 times | 2.85, 2.78, **2.48** |
| `compaction-debt --scale 0.25`: read p99 | 10 ms | 5.8, 5.7, 5.8 |
| `outage --scale 0.25`: steady again after | 60 s | 12, 13, 12 |
