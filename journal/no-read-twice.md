# No read is done twice

**Later** [keeping-up](keeping-up.md) has the current figures, and what has changed since.

**Decision.** A read that waits is hedged only if its node is silent, if it fails, or if it is far later than the task's other reads. A node that holds a stream back says so.
A read that its caller drops goes on as a prefetch, and a request that nobody needs is cancelled on its node. [The clients' page](../crates/client/README.md#when-a-read-is-sent-twice) has the rules.

**The problem.** Two nodes that were offered twice their capacity got 1.65 to 1.8 times the lookups that tasks asked for, and committed about half of what one node without a standby did.
[An earlier fix](overloaded-disk.md) had met the same fault on a disk.

## Three causes

| cause | what replaced it |
| --- | --- |
| **A dropped read was asked for again.** A job drops a slow read in order to prefetch. The node went on with the first request, and the repeat sent a second. | The first request becomes a prefetch, and the repeat waits for it. The task no longer tracks whether its last read was dropped. |
| **A change of the preferred node hedged every read that waited.** The standby's average fades, so under overload it always comes to look faster. | Averages choose only where new reads go. A waiting read is hedged once it has taken twice as long as the task's longest recent one. |
| **A busy node looked silent.** Its window stops a stream, and the client's probes lie unread in the same socket. Each false suspicion hedged all reads, and then hedged them back. | The node sends a notice after 1 ms, and every 25 ms. The client believes it for 60 ms. |

In Java, a read also gave up on any prefetch that had taken 500 ms, and asked for its own key again. It now does so only if that prefetch is overdue.

## Measured

`overload-with-standbys` with a retention of 25 s, on tmpfs, for 15 or 20 s. Other programs took up to half of the cores, and the same build's capacity moved between 70,000 and 100,000 within minutes.
So trust the counts, and only rates of runs that were made at once. No answer was wrong.

| | lookups received over asked | hedges | payments a second | nodes' µs a payment |
| --- | --- | --- | --- | --- |
| `30b3ca48`, on a slow host | **1.65** | 1,724 | 40,800 | 21.9 |
| before, and after, at once on one core | 1.24; **0.92** | 708; 79 | 65,200; 70,600 | 11.0; 10.1 |
| after: one node, and then two with standbys | 0.92; 0.92 | 0; 5 | 86,700; 80,000: **92%** | 10.8; 12.3 |
| the same, another time | 0.95; 0.92 | 0; 28 | 100,100; 82,000: **82%** | 9.4; 12.2 |
| the same, at once on one core | 0.95; 0.92 | 0; 11 | | 7.9; 8.9: **89%** |

The ratio is below 1 since a key that a batch names twice is asked for once. **The target of 90% of capacity was met in one of three comparisons, and nearly in another.** What is missing is no longer repeated reads.
A second node downloads and writes every file, and has a block cache of its own: a payment took 1.14 to 1.24 disk reads on two nodes, and 0.82 to 0.94 on one.

Each change was also turned off by itself, in turn. Those runs were barely overloaded, so only their hedges say anything:

| | all on | without the notice | a dropped read is asked for again | large reads are not split |
| --- | --- | --- | --- | --- |
| hedges in 15 s | 28 | 1,217 | 205 | 664 |

**Cancelling was not measured by itself.** With so few hedges it has little to save here. It is for the reads of a worker that has died, and of a task that has moved.

## Faults are left as fast

`failover --scale 0.03`, both builds at once, with four seeds. The longest pause was 0.11, 0.45, 0.28 and 0.03 s before, and 0.34, 0.03, 0.06 and 0.03 after.
Each of those over 0.1 s came in a second in which reads waited for object storage. The kill itself cost 10 to 32 ms before, and 13 to 21 after.

Two cases are slower, by the rules:

- A node that freezes within 60 ms of a notice is left when that time is over, and not after 10 ms.
- After a task's reads have been slow, a stuck one waits up to twice as long as they did. That fades within about 30 reads.

## Options

| option | result |
| --- | --- |
| Overdue at four times the *average* | Built first. An average takes 18 reads to learn of a queue of 1 s, and a quarter of 100 reads went to the standby. A peak learns it from two. |
| The notice raises the node's timeout to the longest | Built first. That lasted for seconds, so a node that froze after a short queue was left after 80 ms. |
| Probes on a connection of their own | Not built. They would miss a read connection that has lost packets, or whose thread is blocked. |
| The node reads on, and parks the reads | Not built. It needs memory for each stream, and belongs to [the scheduler](scheduler.md). |
| Cancel a request that has timed out | Not built. On a cold node its retry needs the blocks that it is loading, and would lose its place in the queue for GETs. |

**A wrong guess.** That a longer timeout would do for a busy node. A stopped stream waits for all others of its job, so with 150 workers its silence has no useful bound.
