# A takeover is not a burst

**Decision.** What follows a death is spread out, or kept off the threads that answer reads. An owner's reads need no lease, so they should not notice a claim.

**The problem.** At half scale `e916ed7` paused tasks for 0.21 to 0.79 s in `failover`, and its reads were slowest in the seconds when partitions were claimed. We read `--series`
second by second, and profiled what it pointed to.

| what came at once | how it showed | now |
| --- | --- | --- |
| All of a dead node's owners sent their whole tails. | Reads queued behind them on the survivors' threads. | A tail goes [in 40 slices](../docs/protocol.md#writing), over 1.5 s. |
| New standbys were paced by their GETs, and a GET may be 32 MiB. | Downloads took more CPU than all reads. | [Each 512 KiB counts](../docs/caches.md#the-get-budget) as a GET. |
| Free pages were purged under a lock that every allocation needed. | All serving threads of a node stood still for 150 to 240 ms. | The timer's thread purges, without that lock. |
| A transaction that ran again after an abort sorted its hottest card's records for each read. | The busiest task paused for up to 118 ms, with no fault, while the control took 1 ms. | A long chain of the overlay stays sorted until the next write. |

For the last, the longest wait outside the move and the warm-up in `rebalance --scale 0.1` was 118 and 118 ms before, and 49 after.
We could also have ordered the whole overlay sooner, which [had cost 2%](client-batches.md), or looked in the cache again before each answer, which every prefetched read would pay for.

## What grows with scale

A small run has few partitions, and a claim's cost is for each. So we also ran the partitions of full and of half scale on a tenth of the state, at a low rate and with four times the memory. One run each:

| | |
| --- | --- |
| `failover`, 600 tasks on 4 nodes | longest pause 54 ms; at most 1,606 GET/s, in the second in which 450 partitions were claimed; read p99 15 ms in the worst 5 s, and 7 to 18 in the seconds before any fault |
| `rebalance`, 300 tasks on 2 nodes | move p99 0.57 s; steady in 1 s |

**Left as it is:**

- **A second fault, before the standbys of the first are warm, is a cold start.** With `--seconds 30` it comes after 11 s, and tasks paused for 3.8 and 4.3 s. The
  survivors' disks are full by design, so compactions must make room first. At full scale the downloads alone take about 40 s, of the 85 that the scenario leaves.
- **A node that wakes from a freeze flushes all its partitions,** and loses each compare-and-swap. That is about 600 PUTs and GETs in one second, and did not show in reads.

**Wrong guesses.** That the pauses of the busiest task were the virtual machine's: they stayed when it had no stolen time. And that packing connections onto threads
fed on itself, when read p99 was 30 ms for a minute before any fault: the host was taking an eighth of the CPU in such spells.
