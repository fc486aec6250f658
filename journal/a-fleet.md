# A fleet of jobs: where each target stands

**Decision.** Nodes and clients bound the work that they do for all their partitions each second. No list of changed replicas was built. This is the current account of the targets of [bundles](bundles.md).

## The method

Jobs have one store of 128 shards, on the Rust client, without a log. Each partition gets four rows in 10 s. Four nodes of 2 GiB, two processes of load and a bucket in memory, with 20 to 200 ms, shared **four cores** of a busy machine.
The build was a release without LTO. Each figure is one run, unless it is a range. No read and no row was wrong. The targets were set for 32 cores, and our one run there gave no result.

## The targets

| | target | before | now | what stands in the way |
| --- | --- | --- | --- | --- |
| 1,280 partitions, a checkpoint every 10 s: requests a month | $400 | | **$282,** and 0.9 s a checkpoint | |
| 40,960 partitions: requests a month | $1,000 | $454 | **$470 to $478** | |
| opening them | 5 s | 11.9 s | **4.0 and 4.5 s;** 6.4 s under a profiler and beside a build | |
| one node is killed, until the last is durable | 8 s | 20.9 s | **13.2 s: missed** | The lease takes 4 to 5 s, and the four cores were 94% busy throughout. |
| all are killed | 16 s | 49 s | **32 s: missed** | 512 partitions take 11.2 s: about 3 for the probes of storage, 5 for the old leases, 1 for the founding, 2 for three bundles. Then the cores are full, and half of that is the load's retries. |
| the nodes' cores | 0.6 | 1.36 | **1.08, and 1.82 in a second run: missed** | See below. |
| memory for a partition's two replicas | 30 kB | 39 kB | **29 kB when opened, 39 kB when written: missed** | Not examined. |
| `status`; `stores` | seconds | not run; about 100 s by calculation | **0.24 s; 9.3 s** | One node answers 8,000 peeks a round, and a round takes four requests in a row. |
| 250,000 partitions | they run, and survive both kills | 146,000 opened in 200 s | **Not measured** | See below. |
| a real Flink job's checkpoints | | $1,900 to $3,600, for another job | **$440** | |
| Tallyfold's requests | $1,900 | $3,300 | **Not measured.** $2,080 by calculation, and $1,830 with a family | Its rate needs many machines. Each file over 256 KiB is a PUT. |

The column "before" is the same rig on the same cores, just before the changes below. Each kill's time includes a round of reads, of about 2 s.

**Flink.** The example's payments job ran once for two minutes at 49,000 payments a second, with 128 shards, one node, and a checkpoint every 10 s, which took 1.8 s. The node was of the build before these changes.
All of the stand-in's requests count, Flink's own too: 24 PUTs, 9 listings and 9 GETs a second. Nexmark's q4, which gave the earlier figure, was not run again.

**Tallyfold.** Nine nodes make 36 PUTs a second for bundles and 9 for leases. Flushes make 56, or 37 with a family, and compactions 34. There are 11 listings and about 150 GETs.

**The nodes' cores.** In a profile of the steady state, 57% was the serving thread, 19% flushes and storage, 12% the pool that takes samples, and 9% leases and eviction. No function had over 6%.
A node gets 1,000 segments a second, each followed by a watch, and with few in one message. So 0.6 needs fewer requests for a partition, [which needs another protocol](standing-watches.md).
Samples and the look for missing files still walk all replicas: 6% and 4%. The second run's 1.82 came from a window of 10 s on the busy machine, and we do not know how much of it was noise.

## What stopped the opens

The first guess was that the load's one process was too slow. It was busy with the client's own work, which grew with the number of tasks that waited.

| cause | how it showed | cure | gain |
| --- | --- | --- | --- |
| A new task's router searched all others for one of its job. | 37% of the load's CPU while it opened | A lookup by range | With the next, opens went from 11.9 to 6.4 s. |
| Each call that had waited 0.4 s asked for its route that often. | By reading: 250,000 waiting opens ask 600,000 times a second. | The tasks of one primary take turns, 40 a second. The rest ask once that shows a newer placement. | |
| Each retry asked too. | | The same turns | All killed: from 48 to 32 s. |
| New standbys read pieces in no order, through 16 MiB of windows. | 9,700 GETs of bundles in one takeover | A node keeps 16 MiB more for each 256 MiB beyond 512, up to 256 MiB. | 900 GETs. With the next, the kill went from 18.6 s, under a profiler, to 13.2 s. |
| Each download summed the counters of all jobs. | 4% of a node in a takeover | Small pieces skip that. | |
| Load reports and eviction walked all replicas. | Their thread took 23% of a node. | They visit 1,000 a second, unless a slot moves, a replica is new or memory is short. | 9%. |

A list of changed replicas would have gained no more in this load, where a tenth of them change each second. The price is that a node with 10,000 tasks reports their loads up to 10 s late.

**163,840 partitions** are as many as our memory held, on four nodes of 6 GiB and the same four cores, each written once in two minutes.
All opened in 46 s, after 3,000 opens had timed out and were repeated. They cost $485 a month without checkpoints. `status` took 1.1 s, and `stores` 34 s.
**They did not get over a kill in 100 s:** 16,613 of that node's 40,960 were durable again. The cores were full, nodes found each other and storage silent, and a second lease was revoked.
So a cluster that is this short of CPU spreads a failure. We could not tell whether it would with enough cores. Two things are likely to matter there: one thread runs all of a node's primaries and its requests to storage, and each claim looks at every job in the fair queue.

## The time of a commit

| what | cause | now |
| --- | --- | --- |
| Snapshots in a row took 0.5 s each, over 60 of them. | The node's pace of two bundles a second, and not the bundle before | One that follows its partition's last within 0.8 s is hurried. A test's 100 take at most 10 s. To hurry all would keep a fleet's nodes at ten bundles a second, for five times the bill. |
| A claim waited for that pace too. | | It is hurried. |
| `early_flushes` passes at 350 ms a request, and not at 500. | A flush waits for the bundle on its way, which makes three requests on average. | **Unchanged.** To send the next bundle during the look for the seal would make that 2.5, by calculation, where the test had 2. It needs a new rule in the model, and was not built. |
| A test's watch ends after 2 s, and not 1. | A partition's first file over 256 KiB waits for a bundle that allows it, once. | **Unchanged.** Without that mark each partition would need listings. |

## A placement with many sources

Each source has a bit for each slot, so a founding with 1,000 nodes and 32,768 slots wrote over the 4 MiB that a node decodes. Sources are now compressed as slots are, and 2,000 of them take under 256 KiB.
Past 4,000 the planner logs an error, and writes nothing. Only the encoding was tested at that size.
