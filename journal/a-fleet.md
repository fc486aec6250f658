# A fleet of jobs: where each target stands

**Decision.** A change of the placement reaches only the partitions of the slots that it changes, and tasks that wait for a node cost nothing while they wait. This is the current account of the targets of [bundles](bundles.md).

## The method

Jobs have one store of 128 shards, on the Rust client, without a log. Each partition gets four rows in 10 s. The bucket is one thread, in memory, with 20 to 200 ms. Each node has one serving thread. There were two settings:

- **Four cores** of a busy machine, for four nodes of 2 GiB, two processes of load and the bucket, with a release build without LTO. In recoveries the rig often got only three of them.
- **32 quiet cores,** for 12 nodes of 4 GiB and eight processes of load, with a profile-guided build. It had the first commit of the changes below, and none of the others. It ran once.

Each figure is one run. A kill's time includes a round of reads. The kills of 18.1 and 10.5 s and the restart of 28 s ran under a profiler, and that restart came after only 40 s of writes and no earlier kill. No read and no row was wrong, but **no comparison of all rows came to its end:** see below.

## The targets

| | target | before | now | what stands in the way |
| --- | --- | --- | --- | --- |
| 1,280 partitions, a checkpoint every 10 s: requests a month | $400 | **$282** | not run again | |
| 40,960 partitions: requests a month | $1,000 | $469, $473 | **$468,** twice | |
| opening them | 5 s | 5.6 and 7.9 s; 4.0 and 4.5 s on a quieter day | **4.8, 5.3 and 5.9 s: at the limit** | CPU. On 32 cores 250,112 open in 5.4 s. |
| one node is killed, until the last is durable | 8 s | 18.1 and 18.9 s; 13.2 s on a quieter day | **10.5, 10.9 and 12.0 s: missed** | [The lease and four bundles in a row](#one-node-is-killed) take 9.5 s with cores to spare. |
| all are killed | 16 s | under 1% in 40 s, twice; 32 s on a quieter day; 44 s on 32 cores | **28 and 38 s, and 63% in 60 s beside a run of CI: missed** | [9 s pass before the first claim,](#all-nodes-are-killed) and then the cores are full. |
| the nodes' cores | 0.6 | 1.38 and 1.60 | **1.12 and 1.21: missed** | [Two requests for each segment,](#the-nodes-cores) and a flush a minute. |
| memory for a partition's two replicas, beyond the empty nodes' 104 MiB | 30 kB | 37.3 kB | **28.4 and 30.0 kB** | With a checkpoint a minute it was 57 kB, before these changes. |
| `status`; `stores` | seconds | 0.08 s; 7.2 s on 32 cores | 0.7 s; 14.5 s beside CI | One node answers 8,000 peeks a round, and a round takes four requests in a row. |
| 250,000 partitions with a checkpoint a minute | they run, survive both kills, and cost under $5,000 | not measured | **They do, for $1,320.** | They did not survive [being opened again all at once](#250112-partitions). |
| a real Flink job's checkpoints | | **$440** | not run again | |
| Tallyfold's requests | $1,900 | $3,300 | **Not measured.** $2,080 by calculation, and $1,830 with a family | Its rate needs many machines. Each file over 256 KiB is a PUT. |

**With all the changes and cores to spare,** 40,960 partitions ran once: on 16 cores, with four processes of load, and a profile-guided build of `302115c7`. They opened in 1.3 s, and cost $475 a month, **1.12** cores and **31.3** kB each.
After one kill, half were durable in 7.0 s, 90% in 7.9 and the last in **8.4**. After all were killed, those were 12.8, 13.7 and **16.9** s. The nodes took 2.4 and 3.0 cores then, so what is left is waiting.

**Flink.** The example's payments job ran once for two minutes at 49,000 payments a second, with 128 shards, one node, and a checkpoint every 10 s, which took 1.8 s. The node was of the build before these changes.
All of the stand-in's requests count, Flink's own too: 24 PUTs, 9 listings and 9 GETs a second. Nexmark's q4, which gave the earlier figure, was not run again.

**Tallyfold.** Nine nodes make 36 PUTs a second for bundles and 9 for leases. Flushes make 56, or 37 with a family, and compactions 34. There are 11 listings and about 150 GETs.

## 250,112 partitions

| on 32 cores, in seconds | half | 90% | last | the nodes' cores; the load's | GETs of bundles | the nodes' memory, GiB |
| --- | --- | --- | --- | --- | --- | --- |
| opening | 4.0 | 4.7 | 5.4 | 14.9; 10.0 | | 7.0 |
| a job's checkpoint, when steady | 0.9 | 1.2 | 1.3 | 11.7; 5.7 | 268 a second | 14.0 |
| a job's checkpoint, after one node is killed | 6.4 | 15.7 | 16.7 | 15.0; 8.0 | 27,000 | 19.6 |
| all are killed, until durable | 24.7 | 28.5 | 52.9 | 16.9; 9.1 | 52,000 | 31.4 |
| all are opened again and compared | | | **21% in 80 s** | 17.1; 9.5 | 164,000 | 38.8 |

In the last row nodes found each other silent, and gave up their leases. 40,960 partitions did the same on four cores beside a run of CI. **So a cluster that is short of CPU or of bandwidth still spreads a failure.**

**What stands in the way is that pieces are read in windows of 1 MiB.** A new standby wants one piece in a hundred of each live member's bundles, if there are 12 nodes, and fetches them all. A window lasts 5 s, so a slow fill fetches it again.

| counted on four cores | the bucket's process held | was fetched |
| --- | --- | --- |
| 12 nodes and 10,240 partitions, in the 9.5 s after a kill | 284 MiB | 607 MiB, of which the steady rate accounts for 260. About 13 MiB more were wanted, by calculation. |
| 40,960 partitions, in 60 s after all were killed, beside CI | 669 MiB at first | 5,015 MiB |
| the same, in 60 s of opening and comparing | 1,493 MiB at first | 18,938 MiB |

At up to 1 MiB each, the GETs of the large run were up to 27, 52 and 164 GiB through the bucket's one thread, which also carries the leases and the commits. That this made its tails is inferred: that run did not count bytes.
Exact reads would be 100,000 GETs for one kill. Next to try: fetch a window only once several of its pieces are wanted, or have the primary send a new standby its pieces.

## One node is killed

12 nodes had 10,240 partitions and a checkpoint every 15 s, and used two of the four cores. Each claim was timed.

| step | seconds | until |
| --- | --- | --- |
| The lease is waited out. | 4.8 | 4.8 |
| It is revoked, the member is sealed, the placement is written, and survivors read it. | 0.9 | 5.7 |
| A survivor lists the bundles, reads the head and then the chain, and commits its claim of the slots. | 1.6 to 2.1 | 7.4 |
| It loads what the standby lacks. | 0 to 0.2 | |
| It commits the partitions' claims, and the tails are applied. | 0.3 to 0.8 | 7.7 to 8.7 |
| It commits the tails. | 0.6 to 0.8 | 8.3 to 9.5 |

Each bundle first waits for the one on its way. Reading the dead member's bundles while its lease runs out would save about 0.7 s, and one bundle for both claims about 0.5 s, by calculation. The second needs a new rule in the model. Neither was built.

## All nodes are killed

The probes of storage take 2 s, the old leases 4.8 s, the founding 1.2 s, and the sources' bundles 1 to 2 s. That leaves 6 s of the target. The nodes then need 0.9 ms of CPU for each partition, which is 36 s in all, or 9 s on each node.
Each node decodes the manifests of all old members, since the founder deals the slots out anew. For the same reason most of what the disks have kept is of no use.

## What grew with the partitions

| cause | how it showed | cure | gain |
| --- | --- | --- | --- |
| Each placement, of which a takeover writes eight, had every task ask for its route. | A fifth of the load's CPU was searches, and a sixth their replies. | A reply names the version in which the task's own route last changed. Only a node's lookout asks at a new placement. | These five together: a kill went from 18.1 to 10.5 s. They were not timed apart. |
| Tasks that waited for a dead node each had two timers, and sent their segments twice a second. | The load took 2.1 cores while all nodes were down. | They queue for 40 turns a second. All go on once one has moved, or has been served. | 1.3 cores, of which the rig's own polling is nearly half. |
| Each placement woke every primary. | By reading | A channel for each slot | |
| A node made a replica for each request that it then refused. | 14% of a node after a restart | It looks at its role first. | |
| Samples, the warm-up of standbys, promotions and the look for missing files walked all replicas. | 4.5% and 2.2% when steady, for the first and the last | Lists of those that have worked or were read. The other two visit 1,000 a second. | Samples take 2%. |
| Claims ran on the serving thread, and 8,192 went on at once. Probes waited behind them. | All nodes gave up their leases 10 s after the founding, again and again. | Claims run on the flush pool. | With the next: from 4% durable in 40 s to all in 28 s. |
| A move, or any placement, had all tasks measured at each renewal, on the task that also probes. | 12% of a node after a restart | Only the slots that move, change hands or are unused are. | |

**A race that the channels made visible.** A lease could be renewed between a placement and the primary's next turn, and then reported a standby's old answer as that of a warm move target. A drain's test found it. No follower now counts as ready until the primary has heard of the move.

**Wrong guess.** After the first five changes we expected a restart to work. It still collapsed, with cores to spare for leases: the queue was in front of the serving thread, and the fair queue does not see a request once it has had to wait.

**What still visits every partition.** Eviction and whole load reports do, at 1,000 a second, and eviction also after a new placement. So do a request for metrics, a flush under memory pressure, and a prefill after a miss.
The Java client still locates every task with a standing watch at each placement. [A patch](alternatives/java-lookout-first.patch) has only the lookouts do so. Its new test counted 8 tasks of 20 that asked, and not 1. We did not find out why.

## Memory

A heap profile of one node gave these bytes for a partition's two replicas. They were changed together, and the resident size fell by 8 to 9 kB.

| what | before | after |
| --- | --- | --- |
| Tokio's `watch`, at 350 bytes, for each backlog of loads. A mutex and a `Notify` do. Three other uses went the same way. | 4,990 | 1,250 |
| the task that feeds the standby, with its call inline | 1,540 | 760 |
| two B-trees with one follower each | 1,300 | about 450 |
| a weak reference that kept a whole version | 540 | under 240 |

## The nodes' cores

0.6 cores are 146 µs for each segment, with its watch and a sixth of a flush. It takes 280. In a profile 54% was the serving thread, 25% flushes and storage, and 16% the planner and leases; that node was the planner, and balancing alone took 6%.
No function had over 4%, and system calls for sockets took 11%. A node gets 1,000 segments a second, each followed by a watch, and with few in one message. So 0.6 needs fewer requests for a partition, [which needs another protocol](standing-watches.md).
More cores do not help: 32 took 1.8, with checkpoints and before these changes.

## Several buckets

Both were [found on 96 nodes](the-full-rate-on-a-terabyte.md#what-stands-in-the-way), and were measured here only in virtual time.

**Heartbeats.** While any peer waited for storage, a node wrote to every stripe. A probe now names the two that have kept its sender waiting longest, and the peers write to those.
With 20 nodes and 40 stripes, of which one is slow or away for half the time, the others get 171 and 103 PUTs a second. Without a fault all get 174, and nodes times stripes are 800.

**One slow stripe.** Of 16, one takes no file, but still takes heartbeats. 100 partitions flush every 5 s for 100 s.

| | partitions that are held up |
| --- | --- |
| as it was | 98 |
| New files get names for other stripes, while an upload is overdue at one. | 90 |
| Each stripe has its own congestion windows. | 50 |
| **both** | **5** |

**What is left.** Those five wait for the stripe, since a file's checksums depend on its name. So does every partition of a node whose bundles are there, which is two nodes in as many as there are stripes.
A stripe that fails heartbeats stops all leases, by design. A slow link now gets at least four transfers for each stripe, which was not measured. A listing of a partition's files still asks every stripe.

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

The price is that a node with 10,000 tasks reports their loads up to 10 s late.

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
