# Where the time goes at the full rate

**The question,** written before any machine was borrowed. One machine of 32 cores is full at 1.5M updates a second, on tmpfs and 32 GB, and [the terabyte](a-terabyte.md) ran at a twentieth of that rate.
So where does the time go at the full rate, on separate machines with real disks? At which rate does the cluster stop keeping up, and why? What does a node's death do there?
The smallest cluster that can show it needs disks for 750,000 reads a second, and cores for about five times the peak.

The build is `30b3ca48`, from `scripts/build-optimized`. Each run was made once. **No answer was wrong and no update lost,** in 2.2 billion checked reads and two scans of all rows.

## In short

1. **The cluster stops at 5.4M updates a second, with half its CPU idle.** Disk reads are the likely cap: a payment makes 1.4, and a third of the round trips waited 42 ms for them on average.
2. **Long before that, the slowest tasks fall behind for good.** At three times the peak the cluster commits 97%, and is half idle. But the slowest 1% of payments are 31 s late, and rising.
3. **At the peak, the main number here is 13,700** payments a core-second. The manual's 24,000 is from one machine and tmpfs. Lightly loaded nodes cost more too, and these runs do not tell the causes apart.
4. **On tmpfs, with 2,000 tasks and half the state, it commits 8.1M updates a second.** The slowest 1% are again 30 s late.

## The machines

| | each has | runs |
| --- | --- | --- |
| 48 nodes, in three zones | 4 cores, a disk cache of 22 GB, `--memory` of 1.1 GB | 600 tasks, 258 GB of state |
| 30 for workers | 4 cores | 5 workers each |
| 24 for the stand-ins | 3 cores | a stripe of the bucket, a shard of the log and its checker |

That is the brief's rate, tasks and workers, on an 80th of its state: these machines have 24 GB of disk each. State was 7 to 9.6 times the memory that held rows, and 2.9 with 2,000 tasks.
They are virtual AMD EPYC machines, and were held for about 35 minutes with their start, which is 225 core-hours. Their network is a tunnel that takes 0.5 to 0.8 of a core on each.
Their hosts took 8% of the CPU from the median machine, and 45% from the worst. **So they cannot show a p99 of 10 ms:** a bare echo had 38.

## The steady job

| | the peak | 3 times | 5.3 times | 2,000 tasks, 129 GB, on tmpfs | the limit, at the peak |
| --- | --- | --- | --- | --- | --- |
| M updates a second: offered; committed | 1.5; 1.5 | 4.5; **4.36** | 8.0; **5.36** | 8.0; 8.09 | |
| read p50; p99, ms | 5.8; 54 | 10; **31,000** | 3,800; 53,000 | 11; **30,000** | 5; 42 |
| a bare echo, p50; p99 | 2.6; 38 | 2.7; 23 | 2.8; 41 | 5.0; 228 | |
| cores: nodes + workers | 23.7 + 13.1 | 44.8 + 18.6 | 50.1 + 17.1 | 50.3 + 32.0 | 4 + 3 |
| payments a core-second | **13,703** | 23,129 | 26,867 | 33,139 | about 70,000 |
| lookups on nodes; disk reads, for each payment | 1.05; 1.38 | 1.1; 1.37 | 1.1; 1.42 | 0.82; 1.33 | 0.44; 0.44 |
| a slow round trip, ms: in transit; in the node; for its disk | 6.5; 0.1; 1.6 | 4.4; 0.2; 4.2 | 4.9; 1.1; **42** | 9.0; 0.2; 0 | |
| **the median node's machine, % of its time** | | | | | |
| computing, in the node | 6 | 13 | 15 | 17 | |
| in the kernel for the node: disk and sockets | 6 | 11 | 12 | 10 | |
| sending, in the tunnel, and other kernel work | 16 | 19 | 18 | 25 | |
| taken by the host | 8 | 4 | 3 | 4 | |
| **idle** | **63** | **50** | **52** | **43** | |
| its disk had requests, % of the time | 34 | 70 | 83 | | |
| disk reads a second: median node; 90%; highest | 14,000; 19,000; 23,000 | 43,000; 48,000; 61,000 | 54,000; 64,000; 68,000 | | |
| the median worker's machine was idle, % | 63 | 58 | 64 | 38 | |

**How the limit was counted.** Latency is the echo and the tick of 4 ms. The least disk reads are one for each card that the worker lacks (0.43 a payment), and one for each repeated payment.
The nodes' least CPU is 4 µs for each such read, 1.5 ns for each of the 250 bytes that a payment must write, and the 5 µs of messages in [node-floor](node-floor.md).
The workers' is a floor of 5.8 µs a payment, measured with a bare store. So the job takes **5 times the least CPU, and 3 times the least disk reads.**

- Serving is 81% of the nodes' CPU at the peak: 38 µs a payment. Flushes, compactions and storage take 8. The kernel has 48% of the whole node.
- A payment costs 73 µs at the peak and 43 at three times that. The likely cause is small messages and wake-ups: a request had 4 payments, and then 14.
- A disk read took 0.6 to 0.9 ms. The disks' own limit was not measured, so our cap of 96 reads at once may be part of the 42 ms.

**Why the last were last.** At the peak, it was the hosts: the reads' tail follows the echo's. At three times, it was more work, and waiting.
The slowest task was 56 s late after 90, so it did under two fifths of its rate. The busiest needs 25,000 payments a second. A task has one batch of 512 under way, and all its reads go to one disk: standbys answered 0.6% of the reads.
That cause is inferred, since **the report does not say which tasks were behind.** On one machine a lone task stops at 35,000, with its node, its worker and the disk all below their limits (`tidemark bench hot-task`).
With 2,000 tasks some workers' hosts also stalled. Two stand-ins of the log stopped answering for a while during that load, and tasks were opened again 226 times.

## The phases

Seconds until half, 90% and all had finished.

| phase | of | half | 90% | last | the limit | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| loading 441 GB of log | tasks | 161 | 198 | 470 | 161, by the set pace | More work: the pace is for each worker, and the largest task is ten times the mean. The stand-ins' machines were 76% busy, and nodes 33%. |
| a node is cut off, at the peak | its partitions, until claimed | 6 | 7 | 8 | 4.7, the lease and a claim | Waiting for the lease. Standbys served meanwhile, and no read needed a GET. The longest took 0.3 s, and one 15 s later 0.7. |
| all 600 tasks move, at the peak | payments, until on time again | 3 | not measured | 9 (the 99%) | 0.15 | Empty caches and filters doubled the disk reads. Move p99 was 2.9 s. Opens made 7,000 PUTs in one second. All 204 stale segments were refused. |
| scanning 256 GB | tasks | 34 | 46 | 88 | 43, at the checkers' rate | More work: one stream for each task. |

With no fault, nodes still claimed 69 partitions in the peak's two minutes, and downloaded 5.5 GB in its warm-up.
With no job, `status` priced the requests at $15,900 a month: heartbeats to 24 stripes. One bucket needs none.

## On one machine

32 quiet cores, tmpfs, in turn. `peak --scale 0.5 --seconds 20 --warm-up 20`, and the full `peak` for 50 s.

| | payments a core-second | read p99, ms | in the worst 5 s |
| --- | --- | --- | --- |
| half, `e916ed7`, the first version | 13,535, 14,349, 14,361 | 36, 21, 113 | 59, 40, 134 |
| half, `30b3ca48` | 24,650, 19,839, 21,731 | 5.3, 9.5, 5.4 | 5.4, 12, 5.8 |
| full, `30b3ca48` | 21,713, 23,661, 19,633 | **72,** 8.3, **348** | **371, 10.3, 565** |

That is 1.5 times the first version. The host took a quarter of the CPU in the second run at half. **The README's 9.4 to 9.8 ms at the full rate held in one run of three.**

## What was chosen from it

The machines mostly waited, and the last were last because they had more work and one read under way. So the order is: fewer disk reads for each payment; figures by task;
several reads under way for a task that is behind, with no read done twice; and then one scheduler by task.

## The method

The parts were started by hand, as [the benchmark's page](../lab/bench/README.md#on-several-machines) describes, with `--seed 90417 --no-scan`. The higher rates used `--rate`.
Each machine's CPU, disk and network counters were sampled from `/proc`, and summed up afterwards.
