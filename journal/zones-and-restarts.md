# Zones, and restarts that copy nothing

**The problem.** A primary and its standby could share a zone, and two thirds of a job's bytes crossed zones. Each restart had other nodes copy all of
a node's replicas: up to 8 hours for a cluster of 20 TB, by arithmetic.

**Decision.** A standby is outside its primary's zone, and tasks follow their primaries. A node that leaves with its disk keeps a *reservation* in each of its slots.
After SIGTERM those wait without a standby. After a death they get other standbys at once, but if a whole zone is lost, only as far as there is room.

## What a slot does while its node is away

| option | result |
| --- | --- |
| Remember the former node, and prefer it when balancing | What there was. Others copy everything, and about 6% of the node's slots are new to it. |
| Wait after a death too, for a minute for each GB and 10 minutes at most | Built, and wrong. In `failover --scale 0.04` the survivors had no standbys for 30 s, and were done only a second before the next node froze. At a larger scale they would not have begun. |
| **Wait only after SIGTERM. After a death copy at once, and keep the reservation.** | In the planner's model of 14 nodes, a rolling restart copies nothing and restores every role. After kills, all 2,394 replicas that the returning nodes got had been theirs. |

A node that is back before its old lease has run out is not replaced at all. The waiting design is the commit "Place standbys by zone, and restart nodes in place".

Balancing had to be kept from undoing this:

- A waiting slot counts as if its node were there, and so does the mean. With the mean taken over the survivors alone, roles still moved in the model.
- Balancing waits while a node is a member twice. Before, its new member was the lightest, and could be given arbitrary slots.
- A restart no longer empties the history of loads, so noise in one sample moves nothing. That is by reasoning.
- A node that joins takes over an absence of its zone, since a pod comes back with its disk and a new IP.

## A lost zone

A fixed hour without rebuilding was the first idea. It leaves a half-empty cluster with one replica for no reason, and fills a full one an hour later.
So room decides: absent nodes are replaced one at a time, while the others stay under 80% on average. A first version counted a returning node's room
but not its replicas, and copied 341 when the zone came back.

A zone counts as lost once none of its members is on time. Nodes that die several seconds before the last of their zone are replaced without that limit.

## Tasks follow their primaries

A task moves in a second, and a primary is 30 GB. The Rust assignor first gives each task a zone, and then works as before within each.
What a zone with too few workers keeps matters. With 600 skewed tasks, the most loaded worker had:

| a full zone keeps | times the mean |
| --- | --- |
| its heaviest tasks | 1.52 |
| a random sample | 1.52 |
| **its lightest tasks** | 1.15 |

But with two workers to a zone, that sent the busiest task away: 40% of the bytes of `zone-loss --scale 0.04` crossed zones, and 9% with that task placed first.
So a zone that lacks at most two workers keeps its heaviest.

The Streams assignor counts tasks and knows no weights, so the two share no logic and no test vectors. It exchanges tasks between instances until no exchange brings one home.
It does so only while all tasks run, so it asks for another rebalance while over 5% are out of their zones.

## Measured

Single runs on a machine with a load of 100 to 150, with disk caches on tmpfs. No answer was wrong.

| run | result |
| --- | --- |
| `zone-loss --scale 0.04 --seconds 100`, debug build | 0.8% of the bytes crossed zones, before and afterwards. No read waited for a GET. Tasks that stayed paused for 31 ms at most, and those that moved for 4.9 s. |
| `rolling-restart --scale 0.04 --link 60MB --seconds 130` | The four restarts took 21 s, and no read waited for a GET in them. The restarted nodes downloaded 228 MB, against 1,900 MB of replicas. **The full drain before them paused for 0.8 s**: its target missed 192 times as it claimed the busiest task. We did not find why. |

On a quiet machine, `rolling-restart --scale 0.1 --link 150MB --seconds 150` met its targets in three runs, with pauses of 35, 36 and 27 ms.
On the busy machine's shared disk, `rolling-restart --scale 0.1` was seconds behind before its first event, so it says nothing.

## What is not shown

**`zone-loss` has no three runs that meet its targets.** Every run so far shared its machine. These are all that finished, and none gave a wrong answer:

| scale | machine | pause of surviving tasks, ms (250) | GETs for reads (0) | share across zones (0.05) |
| --- | --- | --- | --- | --- |
| 0.04, above | a load of 100 to 150 | 31 | 0 | 0.008 |
| [0.5](third-speed-levers.md#a-lost-zone-and-a-rebalance) | 15% steal time | **341** | 0 | 0.034 |
| 0.05, with `--tasks 60 --rate 5000` | a load of about 150 to 280 | **467** | 0 | **0.055** |
| 0.1 | a load of 180 to 280 | **162,000**; it was 45 s behind before the fault | **137** | 0.019 |

In the third, a slow round trip spent 10.6 ms in transit and 0.25 in the node, and reads took 158 ms before the fault. So it waited for cores. Such waits also send reads to standbys, which are in other zones,
and we suspect them of the 0.055. We found nothing of the store's to remove. It takes three runs on a quiet machine to say more.

**That a restart downloads only what was written meanwhile** rests on the one run above and on the planner's model. The three runs at scale 0.1 recorded only their pauses.

## On bundles

This is the terabyte's scenario at a thousandth: 12 nodes in three zones, each with a link of 4 MB/s and about 130 MB on its disk, and 84 tasks with 2,000 payments a second. All shared four cores with a build.
A zone was killed, and came back 45 s later. Then all nodes were restarted twice, each group once the last was `/ready`. There were two whole runs, before the fix below. No read was wrong.

| event | took | MB downloaded | GETs for reads | longest read |
| --- | --- | --- | --- | --- |
| The zone is killed; first run. | 15 s, until the fills had ended | 284 | 0 | 3.8 s, by tasks that moved and waited out the lease |
| It comes back with its disks. | 19 and 15 s, until `/ready` | 138 and 189 | 0 and **18** | 9 and **737** ms |
| Restart, a zone at a time | 12 to 18 s for each zone | 34 and 13 | 0 in the first | 16 ms in the first |
| Restart, three at a time from three zones | 17 to 35 s for each three | 2 and 11 | 0 in the first | **586** ms in the first |

**So take a zone at a time.** Its nodes share no slot, and each drains in 2 to 8 s. Nodes of different zones take turns, and drained in about 4, 11 and 17 s. Neither way copied a replica.

**The bold figures were one bug.** A new primary reported only the tasks that it had claimed, and a slot without tasks counts as warm on any node. So a slot that was moved again within those seconds went to a node that had none of it: ten of 84 in the second run.
We first suspected a late probe, a client that took itself for cut off, and a slot that passed for unused. Decoding every version of the placement showed each slot going back to its node, and on again three versions later.
A task whose claim is under way is now reported, with no warm follower. One whose claim has failed is not, so that no move waits for it. A test with two drains in a row failed before.

**Those second moves were needless.** By our reading, every node of a new cluster is a *newcomer* for two minutes, and for as long after as anything moves to it, so it is given load without waiting for the payback.
The slots that had failed over also looked three times as heavy as their like, since their load was still that of the preload. We left both: they need a fault within minutes of a cluster's start.

## Why `failover` pauses

At scale 0.04 the kill cost no GET. The pause of 0.55 s came at the freeze, with 23 reads from storage. Two replicas want 1,800 to 2,000 MB there, and the three nodes that are left
have 1,920 MB. So up to 31 standbys were without a place on a disk in the seconds before. The ratio is the same at any scale, which makes this the likely cause of the pauses at scale 0.75.
That run had the waiting design, though, and we have not confirmed it at that scale.

With the present design, at scale 0.03, every standby fitted in time, and one read needed a GET. Reads took about 80 ms at the freeze, and 191 ms with no fault at all, at a load of 150.

**Later** new standbys [went by room](failover.md#where-the-longest-pause-goes).
