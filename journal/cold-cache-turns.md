# Why did `cold-cache` wait so long, and can tasks take turns in memory?

**Decision.** A tree that has lost rows reloads its hot set, so tasks take turns. Flushes and the checks before deletes keep to a part of the GETs. A frozen node gets its own slots back.
Prefills run side by side as far as the GET budget carries them.

At `--scale 0.12` the worst p99 fell from 82 s to 19 and 30. **The job is still not steady within 10 s of the node's return, `cold-cache-with-room` misses its 3 s, and the full scale has not run with these changes.**

## Why the full run was killed

We sampled the memory of each process and of the stand-ins' folders, at scale 0.12 on `3bec9320`. These are GB.

| | before the kill | 100 s after it | 175 s after it |
| --- | --- | --- | --- |
| nodes | 0.6 | 0.5 | 0.5 |
| workers | 0.5 | 2.1 | 3.2 |
| the log, on tmpfs | 0.7 | 2.7 | 4.0 |
| the bucket, on tmpfs | 3.5 | 3.2 | 3.1 |
| all, with the rest | 5.8 | 9.1 | 11.5 |

**Three nodes held the rate of reads, but not that of writes.** What they refused stayed in the tasks' tails, and the log could not be trimmed. Each tail is bounded, but 2,400 tails of 128 MB are 307 GB.
In proportion the full scale needs 48 GB at first, and 96 by then. That fits a run that died at second 212 on 128 GB, but we did not repeat it.

A survivor has 144 GETs a second. The checks before deletes took 35 to 55, and merges 60 to 90. Flushes held their buffers while they queued, which kept further flushes out.
It was worse on a busy machine: on a quiet one, a survivor took in about nine tenths of its writes.

## The changes

They are those of [the first attempt](#what-was-tried), and these:

| seen | change |
| --- | --- |
| A node that is short of memory flushes early, and each tiny run costs a GET or two when it is merged. | It then takes segments for only as many flushes as half its GETs, or a quarter while reads lack them. The rest grow in the tails. |
| Refused writers took the rows' memory, each time that reads had been served for 5 s. The reloads then began again. | Only an owner that waits for a flush does that. |
| Compactions read in pieces of 512 KiB. | While GETs are used up, the same buffer is filled in two pieces and not six. In a test that saves over a fifth of their GETs. |
| A miss had sent its GETs before the reload that it earned began. | While reads lack GETs, it waits 100 ms first. |

## Measured

`tidemark bench cold-cache --scale 0.12 --seed 21`, in single runs of release builds with some extra counters, on 32 cores at a load of 100 to 220. All but the second and third had a higher share of the CPU.
Each figure is the worst p99 of single seconds, **sampled every five or six,** so the longest waits were longer. No read was answered wrongly. **None of these runs finished its check of every row.**

| s | start | after the kill (3) | from the freeze on (40) | under 2 s again, after the return | GB in all, at second 230 |
| --- | --- | --- | --- | --- | --- |
| `5876ec2e` | 6.6 | 1.5 | **82** | **71** | 6.8 |
| `3bec9320` | 8.4 | 2.3 | **64**, when it was stopped | **over 43** | 11.5 |
| with only more prefills, at a load of 30 to 75 | 6.6 | **13**, in a relapse | **68** | **57** | 12.1 |
| all changes but the writers' | 6.5 | 0.8 | 30 | **23** | 9.3 |
| all | 9.2 | 1.2 | 19 | **26** | 10.3 |
| all but the reload | 8.0 | 0.2 | **71** | **63** | |
| all, and [less probation](alternatives/less-probation.patch) | 8.5 | **5.4** | 14 | **22** | |

- **We were not behind `5876ec2e` in waits.** Its 70 s were at this scale, and the 101 s at the full one. We were behind in writes: its workers had only 0.6 GB just before the freeze, against 1.8 and 2.1. But it had the higher share of the CPU, and we did not find which commit did that.
- **The reload is most of the gain:** 19 s against 71. More prefills gain nothing at this scale, where they are six for four. No other change was run by itself.
- **Three nodes now take in nearly all writes.** Before the freeze, workers had 0.7 GB. They reach 1.9 GB in it and give that back slowly, so the peak is hardly lower. Later deletes cost 1 GB more in the bucket.
- **Less probation was not kept.** It left 4 MB more to flushes, but each node then reloaded 16 hot sets a second with no second fault, and p99 was 400 ms against 70.

`cold-cache-with-room --scale 0.12 --seed 23` ran to its end. None of 38 million reads or 26 million rows was wrong. These are its true longest waits.

| | target | measured |
| --- | --- | --- |
| after the kill | 3 s | 2.7 s |
| in the freeze | 3 s | **4.9 s** |
| read p99 under 10 ms again | 6 s | **never**; nor before the faults, when a bare echo had 7 ms |
| GETs in a second; runs; resident over `--memory` | 600; 12; 1 | 439; 12; 0.93 |

**Wrong guess:** that more prefills at once made starts slower, when three runs were still 40 s behind at the kill. In a fourth, a build with only six at once did no better beside it. Their threads waited over 25 s for a core for each second that they ran.
That may also be what happened to run B below.

## What stops us

- **A takeover is bound by GETs.** In the freeze each survivor needs about 290 for 144 hot sets and the files after them. That is 2 s of its whole budget, after 0.6 s of silence. Claims then take as many again.
- **So is the return.** 288 partitions need one or two GETs each to warm up and two for the claim, or 6 to 8 s. Rejoining takes 2 s more. Most slots were back after 10 s, and all after 18 to 29.
- **Turns leave gaps in the allocator's pages.** They grew from 10 MB to 15 or 20, of a trees' budget of 72. One survivor then went on reloading until the run ended. That takes rows in memory that can be compacted.
- **The full scale** needs 32 cores and, by proportion, up to 90 GB to itself.

## The first attempt

At full scale the job needed 155 s to catch up with its own start, and p99 [reached 101 s](cold-cache-memory.md#measured).

**Wrong guess:** a regression, since `5876ec2e` had waited only 70 s. But that was at `--scale 0.12`. Both builds ran four prefills at once on a node of any size.
Four use most of the GETs of a node with 72 tasks, and by arithmetic a twelfth of those of one with 600. `5876ec2e` was not run at full scale to confirm it.

### What was tried

Each change has a test. **They ran in the scenario only together,** so the last column is what the counters suggest, and not a gain measured by itself.

| for | change | what was seen |
| --- | --- | --- |
| the start | Prefills may have a third of a second's GETs under way. | At full scale the job caught up in about 41 s. |
| | A read that waits for a GET also takes the answer of a prefill that began later. | At 0.12 it caught up in 14 s, against 19 on a busier machine. |
| the kill | Hot sets are saved after two flushes, not three, and at once. | It costs PUTs: see below. |
| | A slow primary's probe waits four times its slowest answer. | Not known. |
| | A node that is short of memory keeps no segment during a claim. Misses pass claims. | Not known. The claim is still the longer of the two pauses: 2.9 s against 2.1. |
| the freeze | A tree that has lost rows keeps its hot set, and reloads it. | 30 to 45 reloads a second on a node. In run C they fell to 10 after 20 s. |
| | The checks before deletes get a sixteenth of the GETs. | Not known. Files stay up to a minute longer. |
| the return | The node gets its own slots back, and all of them warm up at once. | It loaded 288 hot sets in 6 s. Taking their slots took 30 s more. |

### Its runs

Single runs of release builds. A, B and C are `tidemark bench cold-cache --scale 0.12`, where no answer was wrong and no row lost. A and B ran side by side with seed 11, at a load of 90 to 150 on 32 cores.
C had seed 12, at a load of about 70. D is the full scale, on 32 cores of another machine, with a compiler beside it. B and D also had [the change that failed](#what-failed).

| | target | A: before | B | C: the larger patch | D: full scale |
| --- | --- | --- | --- | --- | --- |
| the control's p99, ms | | 35 | 51 | 4.5 | |
| longest wait at the start, s | | 13 | 43 | 11 | 21 |
| from the kill to the freeze, s | 3 | **7.1** | **36**, left from its start | 2.9 | **14** |
| from the freeze on, s | 40 | **72** | **42** | **74** | **48, and rising** |
| p99 last over 5 s, seconds after the return | steady in 10 | **over 90** | **47** | **57** | |
| share of the rate in the freeze | | 0.63 | 0.90 | 0.55 | |
| PUTs a second | | 297 | 364 | 572 | |

D's figures are the p99 of single seconds, sampled every five or six, so its longest waits were longer. **D did not end:** its processes were killed soon after second 212, probably because 128 GB did not hold the
stand-ins' log and bucket too. It had no wrong answer until then. `cold-cache-with-room` was not run with these changes.

### What failed

**Not counting a wait for a filter as a miss.** It was to spare prefills after a takeover. With it, one node of run B spent 80 GETs a second on single misses and 25 on prefills, for 30 s, where A's spent 35 and 95.
The likely cause: only a lookup's first load counts toward a prefill, and at a cold start that is the filter's. Without it, C's start was quick again.

**The larger patch fails two tests of the simulation,** on the seeds 1000000000037 (a stream job) and 4000000000008 (snapshots). Neither was traced, and its base `250e1986` was not run without it,
so the fault may be older. A later main with only the small patch passes both tests.

**It also fails its own test** of reads that a later prefill answers: they took 3.5 s, against a bound of 1. **Later** the test proved wrong: it hung the prefill's own GETs too. Those two seeds were not traced, and pass on today's build.

### What it left

From run C, in seconds after the node's return:

- **0 to 10: it is given nothing.** As it wakes, it finds that it has not answered other nodes in time, and sidelines itself. At 7 to 9 it drops the 39 MB of rows that the others lack.
  A frozen process should not count probes from the time of its freeze.
- **10 to 16: it loads the hot sets,** with its whole budget of GETs.
- **16 to 45: the slots come over, about ten partitions a second.** We did not find what they wait for. Suspects are the target's catch-ups, which cost a GET for each flush, and the last flushes of sources that have no GETs left.
- **45 to 57: the survivors reload their own rows,** with trees' budgets of about 62 MB, where they had 78 before the freeze.

And turns are not fair. The longest wait grows by a second each second all through the freeze, so some task never gets its turn. Why reloads slowed in C and not in B is not known.

At full scale, the 14 s after the kill have not been traced. Nor have single seconds with a p99 of 10 s, long after it.

Whether `deep`'s read p99 of 1,524 ms in its first 150 s is a regression was not looked into.

## Turns to flush, by the size of the backlog

Two tests of `early_flushes` sat at their limits, so that unrelated changes of timing failed them. Small backlogs got their turns by luck. And a turn was needed only under memory pressure, which each early flush ends for a moment.
These are in virtual time, with three to nine seeds each. No benchmark of real nodes was run for it.

| a turn goes | is needed from this share of the memory | the longest lag of 149 quiet partitions; limit 200 | flushes of 100 partitions; limit 40 a second | their time, s; limit 37.5 |
| --- | --- | --- | --- | --- |
| to large backlogs first, else by luck | 0.7 | 148 to 205 | 1,251 to 1,276 | 31 to 32 |
| by size | 0.7 | 65 to 71 | **1,424 to 1,437** | 31 to 32 |
| **by size** | **0.65** | 74 to 75 | 1,162 to 1,195 | 32 to 33 |
| by size | 0.6 | 76 to 82 | 997 to 1,020 | 33 to 34 |
| by size | 0.5 | 81 to 84 | 872 to 892 | 34 |

The second row landed first, after a run of only the test that it mended. We then took the smallest change that leaves both tests room. It costs a backlog about a second more.
