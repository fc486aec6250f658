# Does the full rate hold on a terabyte, through a death, a lost zone and a rolling restart?

**The question,** written before any machine was borrowed. [The terabyte](a-terabyte.md) has run only at a twentieth of the rate, before bundles, and no rolling restart of it has finished.
[The full rate](full-rate.md) has run on 258 GB, through one death. Do 600 tasks commit 1.5 million updates a second on 1 TB while a node dies, a zone is lost and comes back, and every node is restarted? Is every row right afterwards?
And what do the nodes need for that, which [the sizing page](../docs/sizing.md) so far extrapolates?

One machine cannot tell: a bucket and two replicas take 2.6 TB. Machines have 24 GB of disk each, so the smallest cluster has 96 for nodes, whose disks are then 80% full, and 56 for the bucket. 20 TB does not fit on them.

## In short

1. **The rate held, and every row is right.** In 21 minutes the job committed 99.97% of 1.5 million updates a second, and no task ended behind. None of 2.0 billion reads was wrong, and none of 7.04 billion rows was wrong or lost.
2. **A node's death did not show.** A whole rolling restart, a zone at a time, took 110 s, and made no task more than 1.2 s late.
3. **A lost zone did show.** The worst task was 17 s behind, and the job needed 40 s to catch up.
4. **Read p99 was 43 ms beside a bare echo's 33,** with no fault. These machines cannot show 10.
5. **The main number is 11,900 here,** half of that on one machine. A payment takes six and a half times its least CPU.

## The machines and the job

| machines | each has | runs |
| --- | --- | --- |
| 96 nodes in three zones | 2 cores, `--memory` of 1.3 GB, a disk cache of 23 GB | 15 to 16 GB of files |
| 30 for workers | 3 cores | 5 workers each |
| 56 for the stand-ins | 3 cores | a stripe of the bucket, a shard of the log and its checker |

They were held for 66 minutes, which is 502 core-hours. Their hosts took 6% of the CPU from the median node, and 47% from the worst. Their network is a tunnel that uses the same cores.
The scenario is `terabyte-peak`, with the seed 40721. State was 16 to 22 times the memory that held rows. **It is a twentieth of Tallyfold's 20 TB, which does not fit on such machines.**
The build is `399d28e0` with the preload's new pace, profile-guided, with thin LTO and without BOLT. So it lacks all later changes. Everything was run once.

## The steady job

| for 90 s | measured | the limit | times that |
| --- | --- | --- | --- |
| µs of the workers' CPU a payment | 27.8 | 5.8 | 4.8 |
| µs of the nodes' CPU a payment | 56.3 | 7.2 | 7.9 |
| disk reads a payment | 0.96 | 0.45 | 2.2 |
| bytes written a payment | 1,391 | 254 | 5.5 |
| read p50, ms | 5.3 | 4.4 | 1.2 |
| read p99, ms | 43 | 37 | 1.2 |

[The benchmark's page](../lab/bench/README.md#where-the-time-went) says how the limits are counted. Late reads waited for transit 78% of their time, for the disk 15%, for their worker 5% and for the node 1%.
A request had under four payments, and 96 nodes were each a sixth busy, so most of the CPU goes to messages and wake-ups. That is inferred from [the runs with fuller messages](two-thousand-tasks.md), which took half as much.

| the median machine, % of its time | computing | kernel and tunnel | interrupts | stolen | idle | its disk was busy |
| --- | --- | --- | --- | --- | --- | --- |
| nodes, while loading | 12 | 23 | 7 | 5 | 53 | 6 |
| nodes, steady | 11 | 22 | 5 | 6 | 55 | 19 |
| workers, steady | 16 | 25 | 5 | 2 | 53 | |
| nodes, with a zone lost | 20 | 32 | 8 | 5 | 35 | 32 |
| nodes, while every row is checked | 23 | 22 | 11 | 1 | 43 | 15 |

| phase, in seconds | half | 90% | last | the limit | why the last was last |
| --- | --- | --- | --- | --- | --- |
| loading 1.8 TB of log, by task | 1,145 | 1,330 | 1,668 | 580; the set pace was 860 | Waiting for one stripe, and then more work: six times the mean state. |
| claiming a lost zone's partitions, from the cut | 9 | 10 | 14 | 4.1, the lease and a write | The lease, and then cores that also filled disks. |
| a lost zone's nodes, until ready again | 27 | 31 | 35 | not counted | They fetched 159 GB that they had missed. |
| the rolling restart, by node | 67 | 89 | 110 | 3 times a drain and a start, about 45 | Two nodes of one zone that share a task take turns. |
| checking every row, by task | 102 | 155 | 473 | 111 | More work: eight times the mean state, in one stream. |

The report's own rows for events say "never". It ends a task's part at its last read of 100 ms, and these machines have such reads all the time. The rows above come from the series and from the nodes' times.

## The events

| | the rate in its worst second | the longest read, s | the median second's p99; the echo's, ms | GETs that reads waited for | downloaded, GB |
| --- | --- | --- | --- | --- | --- |
| none, for 88 s | 99.6% | 0.42 | 54; 38 | 0 | 0 |
| The busiest task's node is cut off and killed. | 99.4% | 0.40 | 74; 46 | 0 | 26 in 150 s; its standbys were replaced in 45 |
| A zone is cut off and killed, and its workers 3 s later: the first 45 s. | **68%** | **16.7** | 7,800; 64 | 0 | 225 |
| The next 75 s, on 63 nodes. | 98.6% | 1.2 | 69; 37 | 0 | |
| The zone returns with its disks. | 99.1% | 1.4 | 55; 38 | 18 | 159 |
| The job rebalances. | **60%** | 2.0 | 52; 46 | 0 | |
| A first rolling restart, disturbed by the rig. | 93.5% | **6.6** | 69; 48 | about 80 | |
| **The rolling restart, a zone at a time.** | 99.4% | 1.2 | 78; 46 | 0 | 48 |

The lost zone's 192 tasks had a move p99 of 11 s. A task that stayed on its worker was at most 9.9 s late. No task failed.

## What stands in the way

- **After a lost zone, survivors refill standbys while they take over.** They fetched 8 GB a second, on two cores each, while every moved task started with an empty cache. A slow round trip then waited 46 ms in the node, where it had waited 0.1.
  The backlog was gone when nine tenths of the fill was. That the fill is the cause is inferred: we did not repeat the loss with `--fill-rate`. [A small cluster](pauses.md#a-lost-zone) later showed it, and that 8 s of the delay need no fill.
- **One slow stripe holds up every writer.** While loading, one stand-in's disk fell behind, with 300 threads waiting to rename a file. Files go to a stripe by their names, so soon every node had a flush waiting there, for up to 64 s, and tails filled.
  The other 55 stand-ins were mostly idle. It did not recover for good until the load slackened, although we restarted it once. At the peak, which writes a sixth as much, it did not recur.
- **Heartbeats still grow with nodes times stripes while any member waits for storage.** PUTs were 550 a second at best, 860 in the steady run, and 3,000 to 6,000 for a minute or more after each fault. Listings, which each ask every stripe, cost more than those.
  In all, requests came to $30,000 a month when steady, and $87,000 over the faults. `status` priced the job's own at $2,700. One bucket has no heartbeats, and one listing where this has 56.
- Those two [have since been mended in part](a-fleet.md#several-buckets), but not run on many machines.
- **8.9% of the bytes crossed zones,** against a target of 5. An eighth of the requests went to standbys, and hosts that stalled made nodes hand their tasks over. We did not tell those causes apart.

## What went wrong in the rig

- **The first rolling restart was to pass from zone to zone by itself.** Each node polled the 32 before it, five times a second, which took its cores just as it took over. And a poll missed the second in which a port was closed, so half a zone waited for ever.
  It also brought back the node that had been dead for 9 minutes. We ended the polls, finished that restart by hand, and made a second one with one command for each zone.
- **The preload's pace is now for each task, by its size,** where it was for each worker. The largest tasks still came last, since a task that was held up never makes that time up.
