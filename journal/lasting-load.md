# Balancing what lasts

**Decision.** A slot's load is its mean over the last minute. The planner keeps a sample of all loads and sizes
every 10 s, and moves a slot for balance only if the same move would have been worth making at each sample of
the last two minutes. A change of members empties the samples, so joins, drains and deaths are evened out at once.

## The problem

With the default flush age of 60 s, tasks kept moving between healthy nodes under even load, and more beside a job
with rare, large commits. Our scenarios flush every 5 s, and never saw it.

Load was smoothed over 10 s. But a task reads from its tail what it has written since the last flush, so its
reads on the node dwindle for a minute and then come back at once. A large commit is a spike. A slot whose load
was climbing was not moved, but it counted toward its node, so its neighbours were.

[`lab/sim/tests/balance.rs`](../lab/sim/tests/balance.rs) shows it with real nodes in virtual time: 24 equal tasks on 4
nodes, with no cache in the tasks. The table counts changes of primary or standby among those tasks.

| in 10 minutes | before | a mean over 60 s | 10 s, and the samples | **both (chosen)** |
| --- | --- | --- | --- | --- |
| alone, 3 seeds | 38, 40, 23 | 19, 16, 20 | 0, 0, 0 | 0, 0, 0 |
| beside 6 tasks that commit 1,500 rows every 30 s | 568 | 12 | 0 | 0 |
| beside 4 that commit 30,000 every 100 s | 794 | 313 | 0 | 0 |
| beside 1 that commits 100,000 every 200 s | 162 | 49 | 0 | 0 |
| beside 1, or 3, that commit 20,000 every 45 s | 590, 1,078 | 89, 251 | 0, 0 | 5, 5 |

In the last row each bursty task has more load than a node's six others together, so some should move. With a mean
over 10 s the planner never sees that.

The scenario `defaults` shows it with real processes. A debug build ran it at a twentieth of the scale, on a busy machine:

```
tidemark bench defaults --scale 0.05 --tasks 60 --node-count 4 --cache-on-tmpfs --seed 2
```

| seed | before: moves, and needless ones | after |
| --- | --- | --- |
| 2 | 195, 177 | 0, 0 |
| 3 | 181, 98 | 0, 0 |

In one more run before the change, with a second job of six tasks, we logged the nodes' loads. They were within 4% of the mean from
the first minute until that job began. So at this scale the payments' own load hardly swings, and it is the commits that move tasks.

## The options

These were reasoned about, and not built.

- **An exponential average over five minutes.** It never quite forgets: a backfill of 20 s would drive its
  neighbours away after it had ended, and they would come back a quarter of an hour later. A new job has no five minutes to average.
- **The median of short samples.** It ignores rare commits, but flips between two values for commits that come every other sample.
- **A timer: act once the cluster has been uneven for two minutes.** Bursts that take turns keep it uneven for
  ever, on a different node each time. A join would need a rule of its own.
- **Judge the move itself at every sample (chosen).** The past loads are added up as the slots lie now, so a move under way, or a node that has
  nothing, needs no rule. It replaces the test for a climbing load and its list in the lease. It covers sizes too, which swing with compactions.

A move pays for its warm-up in that it would have helped for two minutes already. The size of the warm-up is not weighed.

## What it costs

- An imbalance that comes with no change of members is evened out after two to three minutes, where it took seconds. So is a
  node that fills up. A new job that is itself uneven causes its few moves then, and not in its first minute. In the
  test of 1,000 nodes the heaviest now stays at 567% of the mean until ten nodes die, 40 s after the job began. It is at 112% 10 s later.
- So `defaults` has a second job of four tasks, which is even over four nodes. With six, round robin can give one node three
  of their standbys and another one, and evening that out would count as needless.
- The planner now has a memory. It is only a reason to wait: a new planner has none, and acts on what it sees.

## Tasks that fall idle

**Later** seed 81053228 found a cluster that moved a slot 82 s after its last request, and so was not silent in time. Three idle tasks were on one node of two. That
is uneven, and the samples that had spoken against the move expired two minutes later. With the window before it and the new primary's scans for orphans after it,
an idle cluster could make requests for four minutes. The move relieved nobody, and the tasks would have woken to a placement that had been right for them.
Idle slots are now spread only after a change of members: until the first sample expires, and on while moves are under way. A move for the sake of room is made as before.

**Later** seed 1130010546 moved an idle slot 75 s after a join. A restart had forbidden balancing for two minutes, and that wait ended within the two minutes in which idle slots could move.
Two earlier fixes had each named one thing that can change late: a sample that expires, and a load that fades. A throttle, a refused segment and a full member end late too.

| option | result |
| --- | --- |
| Exempt idle slots from that wait as well | Not built. It leaves three other waits, and copies during a rolling restart. |
| Never move an idle slot | Not built. A node that joins a cluster of idle tasks would get none. |
| **Idle slots move only in the run of moves that a change of members starts** | It ends once nothing has moved for 15 s, and no timer starts another. Each such move lowers the sum of the squares of the members' counts, so the run is finite. |

That replaced the rule about slots that were busy at a recent sample. The seed passes, and so did 4,000 from 1210000000 on. `idle_slots_that_have_come_to_rest_stay_whatever_wait_ends_later` tries four waits.
The price: a member that is hindered throughout the run gets no idle slots until the next change.

**Later** seed 5000000000035 moved an idle slot off an overfull disk, two minutes after the last write. Moves for size now also end with that run, for as long as no task at all is busy.
The price: in such a cluster a full node stays full until a task wakes or the members change.

## A throttled node beside one very busy task

In one `failover --scale 0.05 --tasks 60 --rate 5000`, a survivor gave away 19 of its 20 tasks within 25 s of the kill, with no trouble. A throttled member's slots counted as no lighter than any member's mean, its own
included. Beside one very busy task, that mean rises with each slot that leaves. We read the cause from the code, and the model shows it: a throttle alone made 7 moves in an even cluster.
The slots now count as the median of those on members that are not throttled, and it makes none. The scenario was not run again.

## Wrong guesses

- Equal tasks that started at the same moment did not move, even before. They moved once they started within a minute of each other.
- The first test beside bursts demanded no move at all, and got four. Round robin had made one node the standby of two bursty
  tasks and another of none, which lasts.
