# How long a drain waits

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

**Chosen: one limit, `--drain-timeout`.** Whoever stops a node has a deadline anyway, and a node that is killed
at that deadline hands over just as cold, and costs its tasks a lease as well. The default of 45 s, with the 20 s
for open scans, fits in the 90 s that systemd allows. The Kubernetes manifest sets 12 minutes of its 15.

Once the time is up, the node's lease calls every move ready, and it leaves without waiting for its standbys to be
replaced. The release is as in any move, so no rule changes, and no stored format.

In the same run, on a debug build, all six drains now end after 47 to 48 s, with no violation in 11 million
operations. What a cold handover costs reads at full scale was not measured.
