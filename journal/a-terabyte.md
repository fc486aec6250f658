# A terabyte

## The question

Do loading, recovery and the planner keep their proportions with 600 tasks, a terabyte of state and three zones?

The most that had run was 33 GB. One machine cannot hold the 2.6 TB that a bucket and two replicas take, and its nodes share one disk, one link
and one page cache. So it cannot show whether the slowest of 84 nodes holds a recovery up, whether the planner keeps unequal tasks within
disks that are 80% full, or whether a lost zone overloads the other two.

## The answer

**The answers stayed right.** 203 million reads were checked, and all 6.98 billion rows after each of two wipes, which took 5 and 4 minutes. None was wrong or lost. No node passed its `--memory`.
A death and a lost zone kept the rate. **The planner did not keep its proportions:** it moved far too much, which is now partly mended.
A wipe took 1.58 times its download, where the target is 1.25. No rolling restart was finished.

## The setup

`lab/bench/scenarios/terabyte.toml` is Tallyfold at a twentieth: 600 tasks, 25,255 payments a second, 1,007 GB of state, and 700 GB in 490,000 objects.

| machines | each has | and used |
| --- | --- | --- |
| 84 nodes in three zones | 1 core, `--memory` of 1.6 GB, a disk cache of 24 GB, 25 MB/s and 167 GET/s to storage | 17 GB of files, and 460 MB of filters |
| 42 with a stripe of the bucket, a shard of the log, a worker and a checker | 2 cores, 8 GiB, 25 GB of disk | 17 GB of objects; about 1 GB for the checker |
| the coordinator | 3 cores | 1.3 GB |

They ran for 98 minutes, or 280 core-hours. Three nodes' machines vanished by themselves, and were replaced. Each event was run once, unless two figures are given.

The events were spread over several runs with `--keep-job`, and not in the order of the file. Later runs skipped the wait for compactions to end.

**What these machines cannot show.** A read p99 of 10 ms: a bare echo had 6 to 11. A task of 33 GB, a node with 35 GB of filters, or a real disk under load. Real S3: here one slow stand-in slows every node.
Processors differed by a factor of two, and the network took a third of a node's core. Zones had no delay between them. The largest tasks filled a third of a disk, where at 20 TB they fill a thirtieth, so balance is harder here.

## Recoveries

| event | the job | its bytes over the bandwidth | took, as a multiple |
| --- | --- | --- | --- |
| none; a few moves were always under way | All of the rate. Reads: p50 4.3 ms, p99 13 to 20. 1.3 to 2.6% of the bytes crossed zones. | | |
| A node is cut off and killed. | No read needed a GET, or took over 0.34 s. | 17 GB over 83 links: 8 s | About 130 s until its standbys were replaced, or **16**. Each replica comes over one link. With the moves that followed, 44 GB were downloaded. |
| A zone is cut off and killed, and its workers 3 s later. | The longest read took 4.1 s. 400 reads needed a GET, 20 s later. | It was being rebuilt as far as there was room: 84 GB over 56 links, 60 s | 70 s, or **1.2**. Then it came back. |
| It returns with its disks. | No read took over 0.42 s. | It fetched 19 of its 475 GB: 27 s | Nearly all roles were back after 75 s, or **2.8**. |
| All nodes are killed, and start with their disks. | Caught up after 25 s. | | |
| First wipe, with only the third change below | The first task ran after 56 s. | 700 GB over 84 links: 334 s | Nine tenths of the backlog was gone after 1.45. One task was still behind after **1.86**. |
| Second wipe | The first task ran after 24 s. Fills took 98% of the links. | the same | 1.31, and all had caught up after **1.58**. That is 1.06 for the node with the most: 12.5 GB, where the mean is 8.3. |
| Rolling restart: 7 nodes at a time, and later a zone at a time | All of the rate, but reads of up to 2.7 and 5.4 s. | none | **Cut off** after 4.5 and 3 minutes, with a third of the nodes done. 291 and 153 GB had been downloaded. |

Both wipes began just after a rolling restart was cut off, so primaries were less even than at rest, when the fullest node had 11 GB. The first also waited out leases of 12 s, and lost two machines.
So they do not show what the changes gain by themselves. Moves under way came to 620 GB in the first, and 300 in the second. In its first minutes 22 nodes gave up their leases for slow storage, against one.
The report of the second said 1.74, since it counted from 52 s before the kill.

A first rolling restart, which was also an upgrade to [a disk cache of a few large files](slabs.md), kept only 5,000 files of each old cache. We stopped it after 14 nodes.

## Loading

It took 33 minutes for 1.9 TB of log: 32 core-seconds of a node for each GB of state, and a write amplification of 4.6. The paced part ran at 1.6 GB of log a second.

- **Unpaced, it collapsed after a minute,** at 2.6 GB/s. The slowest stand-in fell behind, had 16,700 connections, and every lease lapsed. We restarted that stand-in, paced the workers by stopping them for most of each quarter second,
  gave the nodes `--lease 12s` until the first wipe, and went on from the committed positions. `workers.preload_per_s` is meant to replace that pacing, and has not run at this size.
- **A trial on 16 machines had collapsed alike,** two thirds into its load. We guessed that two cores for each stand-in would cure it. Nodes that write as fast as they can always find the slowest stripe.
- **The largest tasks load last.** All tasks load at one speed, and one tree took at most 70,000 payments a second. We cut six short, so the largest has about 8 GB and not 14.
- **The planner chased that tail.** Nodes downloaded 119 GB for moves in the first 14 minutes, and 1,340 GB in the next 15.

## What was mended

| seen | cause | change | by itself, in a test |
| --- | --- | --- | --- |
| Moves never came to an end. | Some node was nearly always slow for a while. Each start and end of that emptied the history of loads, so the planner acted on every burst. | A node's trouble keeps the history. | 1,848 replicas copied in 20 minutes; now 39 |
| The nodes that were furthest behind had 33 to 45 partitions, where the mean is 21. | Load is work done, so a node whose tasks wait looks light. | A node that refuses segments, or still fills its disk for reads, is given no tasks for balance. | 16 of 30 tasks; now 10 |
| With one slow stripe, nodes said that they could not upload, and handed their tasks over cold. | Uploads to the other stripes end, so soon all that are under way are failing. | Trial uploads to two stripes come before that verdict. | a node lost all tasks; now none |
| The slow stripe stayed slow. | Four rounds of heartbeats each retried by themselves. | Only the newest round retries. | 12 times the writes; now 4 |

None of them has met another preload of this size.

## What the run left, and a model of it

- **A rolling restart started moves, and then waited for them.** A node that no move involved drained in 3 to 5 s, was ready 10 s later, and fetched about 1 MB. The others waited minutes for a move, or for a cold standby.
  We did not wait for those, and once both replicas of a task were draining, it was copied. We suspected the restart of the planner itself, whose successor has no history of loads.
- **A wipe was as slow as the node with the most primaries.** The planner evens out load, and not those bytes.
- **Balancing copied too much** after each death, and during a backfill.
- **Under a saturated core, a node took its disk for hung,** and bypassed it for a few seconds. That was logged 49 times.

The first three are questions about the planner alone, so we asked a model and borrowed no machines. `TimedCluster` runs the real planner and load tracker on 84 nodes, second by second, with links of 25 MB/s.
A node holds 16.7 GB. Each column has all changes but the one that it names.

| in the model | all changes | without the payback | without turns | without the standbys' fill |
| --- | --- | --- | --- | --- |
| GB copied while 12 nodes restart, one at a time | 0 | 19 | 0 | 0 |
| the same for all nodes, seven at a time | 0 | 19 | 20 | 0 |
| their longest wait, s | 44 | 44 | 245 | 44 |
| GB copied after a death: of the planner; of another node | 23; 19 | 76; 70 | 23; 19 | 23; 19 |
| GB copied in 23 minutes after one node got three times the load | 18 | 169 | 18 | 18 |
| that node's load afterwards, from 45,000, where the mean is 14,300 | 24,000 | 18,600 | 24,000 | 24,000 |
| a wipe's recovery over its download | 1.11 | 1.14 | 1.11 | 1.42 |

- **The payback.** A copy for balance must have been worth making for a time that grows with the nodes' data, up to 20 minutes. A new planner has not watched for that long, so it waits. The price is in the table: loads even out later.
  At first idle slots waited for it too, and so moved up to two minutes after a change of members: 6 of 7,800 fresh seeds did not fall silent in time. We suspected the rest after a restart, and the count of idle slots, both wrongly.
  Letting all their moves start at once brought back copies in restarts. So they swap roles at once, and are copied only to a newcomer.
- **Turns.** Two restarting nodes that share a slot serve it one after the other, for up to a minute each, where it used to be copied.
- **The standbys' fill.** A standby whose node has finished takes a slot that its primary has hardly begun to download.
- **A restart calls off the moves of its slots,** and balancing rests until two minutes after it. Those two minutes gain nothing in the model, whose restarts follow each other at once. They are for rollouts that pause between nodes.
- **The disk's timeout passes in eight steps,** each of which counts once however late its thread wakes. That replaced the test for a stopped process. Only a unit test shows it.

None of this has run on a terabyte. The model without the standbys' fill gives 1.42 where the machines took 1.58, so it is kinder than they are.

**Still left: heartbeats grow with nodes times stripes,** 3,500 PUTs a second here. One bucket needs none.

## Dense nodes

At 20 TB, nine nodes of 7.5 TB have memory for their primaries' filters, but not their standbys'. We gave three local nodes that proportion: 3 GB of state in 12 equal tasks, 5,000 payments a second, and `--memory` of 140 MB, of which
the trees had 46 and the primaries' filters 19. Roomy nodes had 300 MB. One zone was killed, in three alternate runs on a shared disk.

| | dense | roomy |
| --- | --- | --- |
| longest read of a task that stayed | 178, 208, 771 ms | 35, 59, 58 ms |
| median of the seconds' p99 before; afterwards | 29, 7, 6; 36, 6, 6 ms | 9, 7, 6; 7, 8, 7 ms |
| disk reads a second before; afterwards | 9,500; 11,000 to 13,000 | 8,200; 8,300 to 9,000 |

No read needed a GET. Afterwards the dense nodes kept evicting and reloading a few filters, so nine is the least that works.
[The bill](../docs/sizing.md) is $12,900 a month, against a target of $12,000. An earlier estimate of $11,900 had no listings, and less traffic between zones than the 2.6% that we saw.

**What stops $12,000** is not the nodes: three zones allow only six or nine, and six would be 96% full with one dead. Flushes' PUTs are about $1,500. By arithmetic, `--flush-age 3m` saves up to $1,000 of that,
less for partitions that reach `--flush-size` sooner. So at best it gives $11,900, for tails and replays that are three times as long. We did not run it, and the default stays.

## The benchmark

| question | chosen | and not |
| --- | --- | --- |
| Who checks the reads? Their model takes 38 GB. | The checker beside each shard of the log | The coordinator, as before |
| How does a run survive a lost process? | It fails, and the next goes on with the job. The input is a function of the position, so new checkers work out all that they need in 30 s. | Reconnecting each part: three more protocols |
| How is each node's link limited? | A relay on its machine | The stand-ins, none of which knows what the others send |

## The placement

Every node fetches the whole placement at each change, and one restart makes about seven changes. With 84 nodes and 600 tasks it had 44 kB, and 79 kB while unused slots moved.

| option | result |
| --- | --- |
| Fetch only what changed | Not built. Each join or departure deals all unused slots anew, so the largest changes are nearly the whole. It also takes a second object that must agree with the first. |
| **Store each slot's members as distances from the slot before, in lz4** | 6.5 to 7.6 kB. It now follows the tasks and the nodes, and hardly the slots. |

The bytes of a rolling restart still grow with the square of the nodes.
