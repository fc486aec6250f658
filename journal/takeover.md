# A takeover is not a burst

**Decision.** What follows a death is spread out, or kept off the threads that answer reads. An owner's reads need no lease, so they should not notice a claim.

**The problem.** At half scale `e916ed7` paused tasks for 0.21 to 0.79 s in `failover`, and its reads were slowest in the seconds when partitions were claimed. We read `--series`
second by second, and profiled what it pointed to.

| what came at once | how it showed | now |
| --- | --- | --- |
| All of a dead node's owners sent their whole tails. | Reads queued behind them on the survivors' threads. | A tail goes [in 40 slices](../docs/internals/protocol.md#writing), over 1.5 s. |
| New standbys were paced by their GETs, and a GET may be 32 MiB. | Downloads took more CPU than all reads. | [Each 512 KiB counts](../docs/internals/caches.md#the-get-budget) as a GET. |
| Free pages were purged under a lock that every allocation needed. | All serving threads of a node stood still for 150 to 240 ms. | The timer's thread purges, without that lock. |
| A transaction that ran again after an abort sorted its hottest card's records for each read. | The busiest task paused for up to 118 ms, with no fault, while the control took 1 ms. | A long chain of the overlay stays sorted until the next write. |

For the last, the longest wait outside the move and the warm-up in `rebalance --scale 0.1` was 118 and 118 ms before, and 49 and 67 after.
We could also have ordered the whole overlay sooner, which [had cost 2%](client-batches.md), or looked in the cache again before each answer, which every prefetched read would pay for.

The first three were not timed one by one, with and without.

## Results

`--scale 0.1 --cache-on-tmpfs` on a virtual machine of 8 cores, whose host took from 0 to 15% of the CPU in spells. No run had a wrong answer or a lost update. The first two runs of
`failover` and `rebalance` have the code of `f85c03c`, and the others that of `7282547`, each before a rebase.

| scenario | target | three runs |
| --- | --- | --- |
| `failover` | longest pause, 100 ms | 32, 87, 44 |
| | read p99 in the worst 5 s, 10 ms | 5.6, **20.0**, 9.6; the control's was 1.6, 8.0, 4.5 |
| | GETs in a second, 2,000 | 314, 379, 365 |
| `rebalance` | move p99, 1 s | 0.69, 0.75, 0.80 |
| | steady again, 5 s | 1.0, 2.0, 2.0 |
| `rolling-restart --seconds 150` | longest pause, 250 ms | **3,195, 305, 971**; and **1,491** before the last change |
| | read p99 in the worst 5 s, 10 ms | **2,277, 10.1**, 9.2; and **1,221** |

Earlier builds, with the pause and the worst p99 in ms: `failover` had 49 and 5.4, and 50 and 5.4, at scale 0.08; 51 and **14**, and **126** and **37**, at 0.1; and **272** and **50** at 0.15, where the
machine was saturated. In the last three, reads were as slow before any fault. `rolling-restart` had 69 and 5.2 at 0.08 in 240 s, and 64 and **29** at 0.1 in 150 s, both with no GET for a read.

**`rolling-restart` is not solved.** Its pauses are reads that wait for object storage, 22 to 2,337 GETs in a run. The scenario drains the next node as soon as the last has joined, and does not
wait for `/ready`. So for a while the replicas on one node want a fifth to a third more than its disk cache, and the long pauses came on such a node as it claimed partitions.

- We first blamed the rule that a replica with no room for 4 s counts as warm, whose clock ran on from its days as a standby. That was a bug, and is fixed, but the pauses stayed.
- We now suspect eviction. Admission is reviewed every 250 ms, and in between a full disk evicts files that were never read. Those include a move target's. The disk's index could be told which files are served. That is neither proved nor built.
- Nor have we ruled out a change to the planner, such as [giving a node back its slots](large-nodes.md). A second run of the build from before it had 17 GETs for reads, a pause of 214 ms and a worst p99 of **17**.
  So the fault is older, but may have grown.

**Later** six more runs at `91217ad` ruled eviction out. Five, with `--seconds 150`, logged each file that was evicted though it was wanted: there was one in all. Their longest pauses were 27, 264, 440, 1,160 and 1,220 ms.
The first had a quiet host. In the others the control's p99 was 7 to 9 ms, and each had move targets that were made to serve while they still lacked files, with 51 to 219 GETs for reads. So look at the
handover's wait of 2 s. The sixth ran for its full six minutes, and had 305 ms.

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
