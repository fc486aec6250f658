# Why did reads wait for a minute in the full peak?

**The cause.** The machine was short of CPU, and three faults turned that into misses. Unflushed segments filled memory, so standbys' downloads fell behind. Waiting requests
filled their owner's quota, so the primary refused its reads too. And a standby that lacked files took the steady hedges for an owner that was cut off, and answered from object storage.

**The result.** All three are mended. On 29 cores, misses fell from 38,200 GETs to 764. **A saturated machine still leaves some task seconds behind,** with few misses or none.
[The figures of the optimized build](third-speed-levers.md) are apart.

## The runs

A virtual machine with 32 AMD EPYC cores and 128 GiB ran nothing else. Each group of rows had a fresh one, and hosts differ: the checker, whose work is fixed, took 1.39 to 1.64 cores.
So compare only within a group, and remember that each row is one run. All are plain release builds, from group 4 on with frame pointers. None that ended had a wrong answer or a lost update.

```
taskset -c 0-28 tidemark bench peak --cache-on-tmpfs --seconds 35 --series series.jsonl
```

| group | build | cores | seconds | seed | cores: nodes, workers | read p99; worst 5 s, ms | longest wait, s | miss GETs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `c4d2756b` | 32 | 130 | 3306748098 | 12.6, 11.2 | 16; 189 | 0.57 | 15 |
| 2 | the same, with counters | 29 | 35 | 2344478687 | 12.7, 11.3 | 7,700; 15,400 | 20.3 | **38,200** |
| 2 | the same, with changing priorities | 32 | 100 | 3694067995 | 14.6, 12.5 | 127; 442 | 1.2 | 2,410 |
| 3 | the three fixes | 29 | 35 | 4241996187 | 12.6, 11.6 | 3,980; 6,720 | 24.4 | **764** |
| 3 | the same | 32 | 55 | 663343801 | 14.2, 12.1 | 57; 246 | 0.86 | 12 |
| 4 | `f5cd79e3` | 32 | 40 | 4263766315 | 14.5, 11.7 | 668; 14,200 | 16.2 | 681 |
| 4 | with the purge thread | 32 | 40 | 3544311947 | 15.3, 11.5 | 934; 2,010 | 3.0 | 127 |
| 4 | the same, with `--threads 5` | 32 | 40 | 887351149 | 13.9, 10.8 | 12,700; 14,400 | 15.3 | 0 |
| 5 | with no lock for a read | 32 | 40 | 3534543819 | 14.4, 12.3 | 340; 942 | 19.1 | 9 |
| 5 | the same, with a second arena | 32 | 40 | 2050290892 | 14.7, 11.8 | 416; 1,050 | 2.2 | 8 |

In groups 3 to 5 the cores were idle for only 1 to 6% of the time. Other changes came between the groups too, and **we did not show that none of them made the tail worse.**
A run of `c4d2756b` on 28 cores reached a p99 of 46 s. The machine then ran out of memory, and the benchmark was killed.

## The collapse

[The first sighting](second-speed-levers.md) did not repeat on 32 cores, nor at scales of 0.04 and 0.05 on two. It did on 29, with counters added for the purpose:

| in 55 s | |
| --- | --- |
| miss GETs on primaries; on standbys | 0; 51,500 |
| files that a disk cache declined or evicted | 0 |
| reads that a cold standby let in because their owner seemed cut off | 46,600 |
| what standbys lacked at the end; their rate of filling | 3.6 GB; about 15 MB/s for each node |
| segments refused; requests over the quota | about 5,000; 2,000 to 17,000 a second |
| the workers' tails at the end | 8 GB |

| fault | fix | by itself |
| --- | --- | --- |
| A standby took any 3 s of reads without a pause for an owner that was cut off. | The *same* read must come back for 3 s. A hedge never does, since the primary answers it. | In a test, it refuses 100 hedges in 10 s, and still answers a retry. |
| An early flush began only when *waiting* segments had 70% of their memory. Slow flushes held over 30%, so segments were refused while others waited for their age. | The threshold falls to 40% as memory fills. | In virtual time, 241 of 12,000 segments were refused, where it was 2,944. Falling to 25% gave 804. |
| Reads and segments shared one quota. | All reads together may always hold a sixteenth of the reserve. | In a test, a read is answered beside a quota full of segments. |

A flag by which a client says that it is cut off would be exact, but clients of 0.1.0 would never send it. A warm standby's late download also used to drop into the slow lane for fills, and now keeps its lane.

**Wrong guesses.** That the disk's writer declined new files, that the disks were too small, or that primaries lost their room. The 8.5 GB of rows in memory were probably tails: here the row caches stayed empty.

## Locks on a full machine

`perf record --switch-events -e context-switches -c 1 -g` on one node's serving threads shows why each stopped. Apart from waiting for a core, they waited for locks. We take it that the holders had been preempted.

| waited for | in 20 s: all threads; longest | what we did |
| --- | --- | --- |
| jemalloc's locks for large allocations | 25 s; 143 ms | Nothing yet. |
| a measurement of memory, or a purge | 1.8 s; 123 ms | The timer's thread measures earlier, and purges have their own. A thread waits only until there is some room. It left the list. |
| the permits for lookups | 0.7 s; 9 ms. In `failover`, 2.5 s in 25 | An atomic count while nobody waits. It left the list. |
| the counts of slow reads | 0.3 s; 21 ms | Atomic counts. It left the list. |

What these give the p99 is lost in the noise of the runs above.

## Tried, and not kept

| idea | result |
| --- | --- |
| [A second arena for background threads](alternatives/background-arena.patch) | Waits for jemalloc fell from 4.7 to 3.8 s in 10, and the longest from 75 to 53 ms. Purges took a tenth of a core more. Too little, for one pair. |
| Five serving threads for each node, where the load spreads them to 24 | Nearly no refused segments, a sixth of the waits for jemalloc, 8% less CPU. But over 1% of the payments stayed 13 s late. Eight or ten threads were not tried. |
| Other priorities, changed every 3 s of one run | The median second's p99 was 48 ms as it is; 58 with short slices for serving threads; 88 with those at nice -5; 34 with background threads at `SCHED_IDLE`; 40 with them at nice 10; 58 with long slices for the stand-ins. The two that gain take CPU from flushes, which are already behind. |

## Failover

`failover --scale 0.75` fills the machine too, since its tasks are spread over the nodes. Before any fault, some seconds have a p99 of 10 to 16 ms.

| group | seconds | seed | cores: nodes, workers | read p99; worst 5 s, ms | longest pause, ms (100) | miss GETs |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 120 | 3784670563 | 13.7, 10.7 | 15; 184 | **418** | 0 |
| 4, with the purge thread, and `perf` running for 25 s | 90 | 2445625528 | 15.0, 10.9 | 137; 444 | **1,110** | 47 |

After the kill, new standbys fill at 400 to 640 MB/s, and compactions rise from 150 to 480 MB/s, as three disks must now hold what four did. That takes about three more cores, and idle time falls from 15 to 4%.
The fill gives way to a slow disk, and not to a full CPU.

## What is left

- **Reads take all the CPU there is, and writes get too little.** About 150 threads wait for 32 cores, and each gets an equal share. Compactions had 0.3 cores and needed about 0.5, so trees reached 12 runs and tails grew.
  Try fewer serving threads, and compactions that stop yielding once they are behind.
- **The busiest task has 1.7% of the payments, so it can set the p99 alone.** Its worker needs more than an equal share of a core. We believe that it is the task that stays behind, but the report does not say.
- A fill should slow down while the node's reads are slow, whatever the reason.
