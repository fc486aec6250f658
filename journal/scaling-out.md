# Scaling out

## The problem

Nothing had run at the full rate, since one machine could not carry it. The benchmark could already use a
cluster that it had not started, but refused any scenario that ends a node, and one process read the
whole log. The results are in [performance.md](early-measurements.md#scaling-out).

## The benchmark on separate machines

**Checking.** The log takes 300 MB a second, and the final scan is 32 GB. A sample would have been
cheap, but every answer must be checked. So each process of the log has a checker beside it, which reads
that one's tasks over loopback. The models stay with the coordinator, where all receipts take 0.7 cores.

**Faults.** The options were reasoned about, and only the last was built.

- An agent on each machine, which the coordinator tells to kill a node. It cannot destroy its own machine,
  and it would be a second harness.
- A time agreed in advance. The preload took from 41 to 96 s, and destroying a machine takes about 15.
- **The run asks, and watches (chosen).** Anything may cause the fault, and it counts from the node's last answer.

## What the runs found

1. **The placement chased its own moves.** A node reported all the work that its *copy* had ever done, and not
   just that of its present term as primary. A slot that came back to a former primary brought all its past
   work at once, looked heavy, and moved again. We found it through the same mistake in a new simulation of
   1,000 nodes, which never settled: after 77 s the heaviest had 187% of the mean. With work counted from the
   term it is 117% after 11 s.
2. **A thousand nodes that move slots polled one object 8 times a second each**, which passes what S3
   allows a prefix. They now share 2,750 polls a second.
3. **3,000 idle partitions called their standbys cold for ever.** When a move's target became the standby,
   the floor forgot it until the next flush, and an idle partition has none.
4. **A backfill drove every other task off its node**, idle ones too, and they all came back afterwards.
   At the end of one preload, a node was left with 2 tasks of 75. Idle slots now move for load only to a
   node that has far fewer of them, and an idle task weighs 10 where it weighed 100.
5. **Ten nodes of 32 ran out of room for filters** just after the preload, though on average there was room.

## Load and size

For the last, the planner had to heed size. A slot's size is the share of a node's memory or disk that a
copy needs, whichever is more.

- **One weight, of load and size added up.** The least code. But an even sum bounds neither: one node may
  get all the large idle tasks.
- **A hard limit on size.** Then a busy node cannot give a small hot slot to one that is full and idle.
- **Two passes that share one measure (chosen).** A move for either must lower the sum of the squares of
  the loads and of the sizes above 70%. So neither undoes the other, and while all have room, size moves nothing.

In the model, with a tenth of the tasks idle and thirty times as large, and the cluster 85% full:

| nodes | the fullest, before | after | primaries moved |
| --- | --- | --- | --- |
| 8 | 105% | 89% | 7 |
| 16 | 116% | 91% | 22 |
| 32 | 160% | 94% | 66 |

On real machines, with the busiest task at ten times the mean, the busiest of 4, 16 or 32 nodes applied 103
to 107% of the mean. All nodes are taken to be alike: a mixed cluster is filled as if they were.

## Wrong guesses

- The model warmed every target at once. So it was content when the size pass overloaded a primary and the
  load pass swapped some slots back. In `failover`, a node that came back empty beside two full ones sat at
  167% of the mean load for 35 s: nothing gets warm on a full node. No primary is overloaded for room now.
- We blamed the moves in `many` on the size pass, and kept it from moving small slots. The idle tasks'
  requests fell only from 60,685 to 41,058 a minute, and the first run, with no size pass, had a burst at about the
  same second. In the later runs it comes as nodes refuse segments for lack of memory, which may make their loads swing.
- The hosts were said to carry 100 MB/s between a pair, so four nodes seemed too few for the peak. One
  machine took in 500 MB/s from many peers. What the tunnels cost was latency.
- Under overload, the rate of commits looked the same for each node at 4 and at 32. But the tails were
  filling. What the nodes applied is the honest figure, and that falls.
- The first test of an idle partition's memory found 788 KB. It was counting the spare room of buffers that
  the bucket in memory had kept. The figure is 34 KB, for owner, primary and standby together.
