# Moves, failover and outages

**The problem.** The protocol keeps answers right when tasks move, a node dies or freezes, or object storage
goes away. It does not keep them fast. The targets are a move within 2 s, and no pause over 250 ms when a node
fails. We ran the benchmark's fault scenarios, first without the defences and then with them, and fixed what
they showed.

All figures are from single runs with shortened times and disk caches on tmpfs. Unless it says
otherwise, a run had 8 cores of a machine whose load was 45 to 140. Trust the counts more than the
times. No run that finished gave a wrong answer or lost an update. Nothing here was run at full scale.

## Without the defences

These two ran on whatever cores were free.

- **The stale owner.** `rebalance` at scale 0.02, on nodes that accept an old epoch's segment at any
  offset (rules 3 and 4). The run could not finish. A new owner stopped with "the store is back at
  offset 50674, after it reported 51238 as durable".
- **No standby.** One of 4 nodes killed at scale 0.03, with `--standby none` and a client that never
  turns to a standby. The longest pause was 6.3 s, and read p99 in the worst 5 s was 6,193 ms.

## With them

| scenario | size | result | missed |
| --- | --- | --- | --- |
| `failover` | scale 0.1, 200 tasks, 20,000 payments/s, 80 s | longest pause 36 ms; at most 1,069 GET/s | read p99 of 10.2 ms in the worst 5 s |
| `rolling-restart` | scale 0.07, 120 tasks, 14,000 payments/s, 100 s | longest pause 182 ms; read p99 6.6 ms in the worst 5 s; at most 1,347 GET/s | |
| `rebalance` | scale 0.1, 600 tasks, 12,000 payments/s, 48 s | move p99 0.61 s and 0.95 s in two runs; 237 and 240 stale segments, all refused | steady within 5 s |
| `outage` | scale 0.1, 60 tasks, storage away for 25 s | the busiest tasks block and the rest go on; steady 2.6 s after storage is back, and 24 s after the wipe | resident memory was 3.1 times the budget |

In the first two, state was only 7.7 and 6.9 times the memory that held rows: a node gets 64 MiB at
any scale. `rebalance` commits the full rate again within a second. But in one run read p99 took 11 s
to stay under 10 ms, and in the other it was over that before the move too. Two small nodes were
flushing 1,800 trees. The woken owners also read their whole backlog before they learn that they are
fenced, which shows as one slow second.

[docs/performance.md](../docs/performance.md) has later runs, at full scale too.

## What went wrong on the way

The first moments after a kill or a freeze were fine from the start. The trouble came seconds later.

1. **Hedges fed an overload.** When every node is busy, every node looks silent. With 600 tasks moving
   on two small nodes, 20,000 reads a second went to a second node, and the job never caught up. Now a
   hedge that the first node wins doubles that node's allowance, up to 160 ms, and this fades.
   **Later** [one failure detector](failure-detector.md) replaced all hedges and probes.
2. **A move target can lack files.** The move target is the standby that takes over. A primary may swap a manifest and die
   before it tells its standby. The move target now downloads the difference before it claims, while the owner reads
   the manifest before. We found this by reading the code after a 360 ms pause at a takeover. A test shows the
   misses.
3. **A hedge made a new standby jump.** One read at a copy with nothing loaded had it switch at once
   and fetch everything: 1,836 GETs in a second with only 60 tasks, and pauses of 400 ms. A copy that
   is behind now refuses the read while the primary answers. New standbys load one GET a file, at a
   quarter of the GET budget.
4. **"Warm" was not.** A follower counted as warm when it answered quickly, even with downloads to go
   or a full disk. It now says whether it has its files, and a move waits for that.
   **Later** a drain's wait [got a limit](drain-timeout.md).
5. **A full disk evicted the wrong files.** By reads for each byte, a primary's large file could lose to a
   standby's small one. Files that were never read now go first.
   **Later** whole trees [got places](room.md#disk-whole-trees-have-places).
6. **Reads starved the warm-up.** After a wipe, misses filled the GET budget, downloads got a few turns
   a second, and no payment committed again. The budget now keeps turns for warming, and the downloads
   of a tree that is being read count as that.
7. **Reads piled up on a cold node,** to 771 MB resident on a budget of 150. Those that wait for storage
   now share a quarter of the budget, and the rest are told to come again: 460 MB.
8. **Tasks that open together flushed together,** between 100 and 4,000 PUTs a second for 15 s after a move.
   The first flush after an open now comes anywhere within the flush age: 790 to 1,560.
   **Later** that was not enough, and each partition got
   [its own moment](reclaiming.md#what-else-was-in-the-way).

## Room is part of the design

With `peak`'s four nodes and sizes, losing two left no room for the filters. The nodes spent their time
loading and evicting them, stopped answering, and did not recover before the run ended. The scenario was
given 8 nodes and 4 GB, and the runs above are of that form. [Later](room.md) the store was fixed, and the
first form restored.

With disks for 1.8 times the two copies (76 GB at full scale), tasks paused for 600 ms after the frozen
node came back. Moves hold a third copy for a while, and the planner evens out load, not bytes. With
128 GB and fix 5, which came together, the pause was 36 ms. `rolling-restart` went from 606 to 182 ms
in the same way.

## Memory

A node with a budget of 150 MB had 490 MB resident. A sampling heap profile found 251 MB alive. Of
that, 76 MB were gRPC's buffers for decoding: each stream kept one as large as its largest message.
They are freed now, and a later profile found 161 MB alive and 405 MB resident.

The rest is the allocator's, and does not grow with the budget. On 32 cores a budget of 64 MiB had 360 MB
resident, and one of 500 MB had 260 to 320 MB more than it counted. Without huge pages the 360 MB were 293,
and with a purge delay of 25 ms as well 270, for 13 to 19% more CPU on the nodes. We kept the CPU. So
`--memory` bounds what is alive, and a machine needed about 300 MB on top.
**Later** we [changed the allocator](memory.md#the-allocator).

## A check that was wrong

One `rebalance` reported 3 stale segments as applied, beside 237 refused. The nodes had counted 237
too. The check took a task for caught at any commit, and a commit of nothing but repeats has no
segment, so its end was "reached" already. With half of all payments repeats it reported 24 of 60. It
now catches only commits that wrote something: 0 of 51 on the same seed.

## A node that comes back

Reads used to wait 0.3 to 1.6 s when the frozen node was given its first slots. The fault lay in all planned moves:
[the floor did not wait for the move target](move-target.md).

## Where the longest pause goes

One `failover --scale 0.1` ran for its whole four minutes, while the machine's load rose from 30 to over 100. We read `--series` second by second.

| phase | slowest read, ms | GETs for reads | |
| --- | --- | --- | --- |
| before any fault | 48 | 0 | |
| the kill, until the takeover | 62 | 0 | Detection adds little: 10 ms, or up to 80 after lost hedges. |
| the takeover, and the tails' catch-up | 29 | 0 | |
| new standbys fill, for 35 s | 57 | 0 | Nodes take 2.2 cores and not 1.8. Compactions write about three times as much. |
| the freeze | **2,392** | 1,500 | **Cold standbys.** Two disks of 1,600 MB wanted 1,635 and 1,668, and the third 1,197. |
| the last 30 s | **2,949** | 20 | CPU, we believe: a bare echo's p99 reached 22 ms, trees had 12 runs, and commits blocked. |

**The cold standbys were ours.** New standbys went to the lightest member, whatever their size. Where room is short they now go by room, the largest first.

| | by load | by room |
| --- | --- | --- |
| the planner's model, with survivors 93% full: draws of 40 in which a disk is full | 30, up to 106% | 0 |
| `--scale 0.05 --tasks 60 --rate 5000`, both at once: what disks of 800 MB wanted 7 s after the kill | 916, 1,019, 828 | 778, 772, 798 |
| the same: MB downloaded until the freeze | 1,048 | 684 |
| the same: longest pause, ms | 401 | 360 |

That is one pair, whose runs killed different nodes, at a load of 140. Neither met a cold standby at the freeze, so it shows no gain in the pause. In both, a slow round trip spent 11 ms in transit and 0.25 in the node,
and reads took up to 182 ms just before any fault. A pair at scale 0.1 and its full rate, at a load of 180, was far behind before the kill. In the run that we read, the fills stood still for minutes.

**What stops us at scale 0.75 is most likely CPU.** [Those runs](full-peak.md#failover) had 0 and 47 GETs for reads, so standbys were mostly warm. The job, the stand-ins and the checker leave 15% of 32 cores idle before the kill, and fills and
compactions for room leave 4%. [A fill that gives way](cpu-shortage.md) was built, and leaves standbys cold for longer. Those runs were also shortened, which brings the freeze close to the end of the fill.

[One whole run](final-figures.md#failover) with standbys placed by room paused for 426 ms, and made 317 GETs for reads. Its slow seconds came 10 to 20 s after each event, so neither detection nor the takeover is the cause.
It lacked the fix for [a throttled node's needless moves](lasting-load.md#a-throttled-node-beside-one-very-busy-task), which fall in those seconds too. Repeat it with that, and keep `--series`, to tell the misses from the CPU.
