# Why was the full `cold-cache` behind from its start, and can tasks take turns in memory?

**Decision.** A node runs one prefill for each 24 GETs a second of its budget, where it ran four at any size. **`cold-cache` still misses its targets.**
[A larger patch](alternatives/cold-cache-turns.patch) has all that is below, and [fails three tests](#what-failed).

## The problem

At full scale the job needed 155 s to catch up with its own start, and p99 [reached 101 s](cold-cache-memory.md#measured).

**Wrong guess:** a regression, since `5876ec2e` had waited only 70 s. But that was at `--scale 0.12`. Both builds ran four prefills at once on a node of any size.
Four use most of the GETs of a node with 72 tasks, and by arithmetic a twelfth of those of one with 600. `5876ec2e` was not run at full scale to confirm it.

## What was tried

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

## Measured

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

## What failed

**Not counting a wait for a filter as a miss.** It was to spare prefills after a takeover. With it, one node of run B spent 80 GETs a second on single misses and 25 on prefills, for 30 s, where A's spent 35 and 95.
The likely cause: only a lookup's first load counts toward a prefill, and at a cold start that is the filter's. Without it, C's start was quick again.

**The larger patch fails two tests of the simulation,** on the seeds 1000000000037 (a stream job) and 4000000000008 (snapshots). Neither was traced, and its base `250e1986` was not run without it,
so the fault may be older. A later main with only the small patch passes both tests.

**It also fails its own test** of reads that a later prefill answers: they took 3.5 s, against a bound of 1. So that change is not shown to work.

## What stops us

From run C, in seconds after the node's return:

- **0 to 10: it is given nothing.** As it wakes, it finds that it has not answered other nodes in time, and sidelines itself. At 7 to 9 it drops the 39 MB of rows that the others lack.
  A frozen process should not count probes from the time of its freeze.
- **10 to 16: it loads the hot sets,** with its whole budget of GETs.
- **16 to 45: the slots come over, about ten partitions a second.** We did not find what they wait for. Suspects are the target's catch-ups, which cost a GET for each flush, and the last flushes of sources that have no GETs left.
- **45 to 57: the survivors reload their own rows,** with trees' budgets of about 62 MB, where they had 78 before the freeze.

And turns are not fair. The longest wait grows by a second each second all through the freeze, so some task never gets its turn. Why reloads slowed in C and not in B is not known.

At full scale, the 14 s after the kill have not been traced. Nor have single seconds with a p99 of 10 s, long after it.

Whether `deep`'s read p99 of 1,524 ms in its first 150 s is a regression was not looked into.
