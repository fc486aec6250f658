# The baseline

The first complete version is commit `d5b29684049e09659b6b36ff0d4eeedffdd8cac8`, tagged `baseline`.
Later versions are measured against it.

| `peak`, median of three runs (and range) | scale 0.05, real disk | scale 0.5, tmpfs |
| --- | --- | --- |
| **payments a core-second** | **7,537** (7,344 to 7,860) | **10,969** (10,766 to 10,973) |
| payments a second, all that was offered | 25,256 | 252,551 |
| read p99, ms; the target is 10 | 12.2 (11.7 to 14.4) | 14.3 (9.6 to 14.4) |
| wrong answers and lost updates | 0 | 0 |

## How to repeat it

```
git checkout d5b2968
cargo build --release
target/release/tidemark bench peak --scale 0.05 --seconds 40 --warm-up 10 --json small.json
target/release/tidemark bench peak --scale 0.5 --cache-on-tmpfs --seconds 40 --warm-up 15 --json half.json
```

Each run draws a new seed; `--seed N` gives the input of one below. The first takes about 70 s. The
second takes about two minutes, and wants 56 GB free in `/dev/shm`.

The machine was a virtual one with 32 AMD EPYC cores and 125 GB of memory, otherwise idle. Its host had
other tenants. The busy machine of the other entries has Intel Xeon cores, so do not compare figures
with theirs. The two commands took turns, three times. These six runs are all that were made.

## Every run

Scale 0.05 has 30 tasks, 8 workers and 1.6 GB of state, with the disk caches on a real disk. Scale 0.5
has 300 tasks, 75 workers and 16 GB, with the disk caches on tmpfs. Both have 2 nodes, and the
stand-ins on tmpfs.

| scale | 0.05 | 0.05 | 0.05 | 0.5 | 0.5 | 0.5 |
| --- | --- | --- | --- | --- | --- | --- |
| seed | 3791150524 | 3403458988 | 3097855984 | 231029569 | 2125470938 | 1145125222 |
| payments a second, offered | 25,256 | 25,256 | 25,256 | 252,550 | 252,550 | 252,550 |
| payments a second, committed | 25,256 | 25,256 | 25,256 | 252,551 | 252,550 | 252,551 |
| updates a second | 75,001 | 75,010 | 75,003 | 750,077 | 750,122 | 750,086 |
| **payments a core-second** | 7,344 | 7,860 | 7,537 | 10,766 | 10,969 | 10,973 |
| the same, without input and receipts | 7,471 | 7,995 | 7,659 | 11,052 | 11,245 | 11,247 |
| cores: nodes | 2.44 | 2.28 | 2.41 | 13.41 | 13.38 | 13.36 |
| cores: workers | 1.00 | 0.94 | 0.95 | 10.05 | 9.64 | 9.66 |
| cores: stand-ins, not counted | 0.21 | 0.19 | 0.19 | 1.85 | 1.72 | 1.76 |
| cores: checker, not counted | 0.08 | 0.08 | 0.08 | 0.83 | 0.81 | 0.81 |
| read p50, ms | 4.4 | 4.4 | 4.3 | 3.7 | 3.2 | 3.3 |
| read p99, ms | 12.2 | 11.7 | 14.4 | 14.4 | 9.6 | 14.3 |
| read p99.9, ms | 22.8 | 21.5 | 27.4 | 24.2 | 17.0 | 28.3 |
| read p99 in the worst 5 s, ms | 15.9 | 14.5 | 25.3 | 18.2 | 15.5 | 26.5 |
| longest read, ms | 38 | 62 | 39 | 289 | 48 | 69 |
| commit p99, ms | 104 | 104 | 104 | 104 | 102 | 103 |
| state over the memory that holds rows | 10.4 | 10.4 | 10.4 | 10.5 | 10.8 | 10.5 |
| peak RSS of nodes and workers, GB | 1.42 | 1.38 | 1.35 | 8.25 | 8.16 | 8.06 |
| the largest node's RSS over its budget | 7.8 | 6.9 | 6.8 | 2.9 | 2.8 | 2.8 |
| filters and indexes, bytes a row | 2.44 | 2.43 | 2.45 | 2.53 | 2.55 | 2.54 |
| most runs in a tree | 9 | 9 | 9 | 10 | 9 | 10 |
| write amplification | 3.18 | 2.91 | 2.70 | 2.63 | 2.66 | 2.78 |
| growth of compaction debt, MB | 0 | 0 | 0 | -14.3 | -8.6 | 4.1 |
| miss GETs in a million reads | 0 | 0 | 0 | 0.5 | 0 | 0 |
| preload, s | 11.1 | 11.1 | 10.5 | 51.8 | 31.5 | 31.7 |
| reads checked | 3,801,291 | 3,809,136 | 3,806,883 | 41,865,576 | 41,889,588 | 41,880,435 |
| log records checked | 17,436,166 | 17,436,608 | 17,437,465 | 178,086,742 | 178,076,735 | 178,077,678 |
| rows checked | 11,002,844 | 11,003,570 | 11,002,626 | 110,030,162 | 110,030,030 | 110,027,554 |
| wrong answers, lost updates | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |

No read went unchecked, and no task had to be opened again. The reads that waited for a node had the
same p50 and p99 as all reads.

Apart from these runs, `tidemark demo` took 30 s on 2 cores, with no wrong answer.

## What was missed

- **Read p99 under 10 ms**, in five runs of six. Every run had 5 seconds in which it was over 14 ms.
- **No growth of compaction debt**, in one run, by 4 MB.
- **The nodes' memory budget.** The largest node had 7 to 8 times its 75 MB resident, and nearly 3
  times its 750 MB. State is 10 times the memory that holds rows, but only 1.1 to 2 times all that is resident.
- **The full rate.** Half of it took 23 cores, and under 3 more for the stand-ins and the checker. At that
  cost the whole would need about 50 cores, not 32. That is extrapolated: it was not run here.
  **Later** the full rate [ran on 32 cores](node-cpu.md#at-full-scale).

## What these runs do not show

- The two scales differ in size and in where the disk caches were, so the gap between them has no single
  cause. It lies in the nodes, which spent about 95 µs on a payment at the small scale and 53 µs at the
  large. The workers spent about 38 µs at both. Compare a later version with the same command.
- The benchmark's rules allow disk caches on tmpfs only at full scale, so the runs at scale 0.5 depart
  from them. The highest steady rate on a real disk was not sought.
- The runs measure 40 s, not the scenario's 5 minutes. That is short for write amplification and debt.
- RocksDB and SlateDB were not run, so the targets against them were not measured.
