# How long a drain waits

**Decision.** A drain waits for as long as the others make progress: a move ends, or its targets have fewer files left to load than
ever before. After `--drain-timeout` without either, it hands the rest over cold. A node is [ready](#when-the-next-node-may-go) once it has warmed up for its share.

## The first limit

**The problem.** A drain waited for each slot's next primary to warm up: 300 s at most for one move, but with
16 moves to a node at a time, and as long again for each standby that it had to be relieved of. Chaos found a
drain that had moved nothing after 70 s, with no fault in any node or in storage. The move target's reads took its whole
GET budget, so it warmed up more slowly than the primary's compactions replaced the files, and would never have caught up.

```
tidemark chaos --seed 910006 --seconds 200 --rate 60000 --timeout 90s --tasks 40 \
  --faults node_drain_and_join,old_owner_wakes,worker_stop
```

**The options.** Only the last was built.

| option | against it |
| --- | --- |
| A shorter wait for each move | The drain still takes that for every 16 slots. Moves for the sake of balance, which are in no hurry, would go cold too. |
| Give up once no slot has moved for a while | One slot now and then keeps it going: in that run another drain had moved 18 of 24 partitions after 70 s. One large slot looks like a stall. |
| Do not wait for a move target that is at its GET budget | It bounds one cause and no other. |
| One limit for the whole drain | It has to be raised for nodes that hold much. |

**Chosen then: one limit, `--drain-timeout`.** Whoever stops a node has a deadline anyway, and a node that is killed
at that deadline hands over just as cold, and costs its tasks a lease as well. The default of 45 s, with the 20 s
for open scans, fits in the 90 s that systemd allows. The Kubernetes manifest set 12 minutes of its 15.

Once the time is up, the node's lease calls every move ready, and it leaves without waiting for its standbys to be
replaced. The release is as in any move, so no rule changes, and no stored format.

In the same run, on a debug build, all six drains now end after 47 to 48 s, with no violation in 11 million
operations. What a cold handover costs reads at full scale was not measured.

## Progress, and not a deadline

No one limit suits both a small node and one with 2.6 TB. With the default, a large node's drain spent 45 s on a warm-up that needs minutes,
and then went cold all the same. And whatever the setting, each move went ahead cold after 300 s.

Each node now puts in its lease how many files it has yet to load. A draining node reads its targets' leases every 2 s. The 300 s remain only for moves for balance, and [grow with the slot](large-nodes.md#what-it-found).

| what counts as progress | against it |
| --- | --- |
| A move ends | One large slot looks like a stall, as above. |
| The targets load anything | The target that chaos found loaded all the time, and never caught up. |
| A follower says in its answer what it lacks | It answers only when it is done, and to the primary: the draining node would know nothing of the slots whose standby it is. |
| The backlog is lower than one timeout ago | It is 0 when the drain begins. |
| A move ends, or the backlog is at a new low | Built first. In the chaos run above, six drains took 17 to 45 s. The seventh moved nothing for a minute and took 79 s, presumably on chance lows. |
| **The same, if the low is beyond the backlog's swings** | Chosen. The backlog first has a quarter of the timeout to peak, whenever the moves change. |

A node of an earlier version reports no backlog, so only its finished moves count. A load of a hot set is not in the backlog either.

## When the next node may go

`/ready` said 200 from the moment that a node had joined, so the Kubernetes manifest guessed at a pause of 120 s. Now it waits until no slot is moving
to the node and each of its standbys has been warm once, and for half a lease at least, in which the primaries hear of it. It then stays 200.
If it followed each later move, one death would make all survivors unready.

It speaks only for its own node. To ask all members would let a probe without a token start a call to each, and the next drain waits for warm targets anyway.
