# Where does the memory of two nodes without disks go?

**Decision.** Without a disk, a primary's filters may take three quarters of the memory, as beside one. And hot rows give way only to buffers that are allocated.
**`cold-cache` still misses its targets.** **Later** [reloads](cold-cache-turns.md) cut its waits to a third.

## The problem

At `--scale 0.12`, reads waited 70 s after a freeze of 30. The target is 40, and 3 after the kill.

## What the logs showed

Each node logged its memory and its GETs every 2 s. These are MB on one node of 210, with debug builds, on a machine that shows 32 cores.

| | four nodes, idle | four | three | two |
| --- | --- | --- | --- | --- |
| the trees' budget | 85 | 75 | 58 to 70 | 45 |
| the hot rows that are needed | | 24 | 32 | 48 |
| the indexes and filters that are needed | 16 | 13 | 18 | 27 |

- **Filters went at half of the budget, the largest first.** Those are the ids', which every payment asks for an absent key. Up to 83 of a node's 144 such trees were then cold, and stayed so
  after the frozen node's return. With three quarters, at most 4 were once the takeover was over.
- **Grants evicted hot rows with no fault at all.** Jobs that waited for GETs had been granted 25 MB, of which they usually have allocated half or less. That overdrew the ledger, a fifth of the
  rows went, and reads waited 12 s.
- **The allocator's thread caches held 20 MB,** by its statistics. A heap profile found 6 more in connections' buffers, and 5 in the handles of files.
  Background threads now have small caches.
- **The node that comes back drops its rows,** which are just those that the others lack. It then gets other slots, 16 at a time: 74 tasks took 45 s.

**Wrong guess:** that gaps between evicted rows took the budget, as [cold-takeover](cold-takeover.md#what-is-missed) supposed. Gaps were 10 to 14 MB, idle or not, and copying every span every 2 s freed nothing that we could see.

## Measured

One run each, with the freeze moved to 50 s and without the final check, on a machine with a load of 80 to 220. No read was answered wrongly. A run ended 50 s after the node's return.

| | payments a second | worst p99 after the kill | share of the rate in the freeze | worst p99 after it |
| --- | --- | --- | --- | --- |
| before | 45,000 | 12 s | 0.27 | 70 s |
| both changes, and whole trees (below) | 45,000 | still behind from its start | 0.68 | 73 s |
| the same | 30,000 | 2.6 s; 13 s with the profiler | 0.43; 0.60 | 74 s; 61 s |
| both changes and small thread caches, in a release build | 30,000 | 0.8 s | 0.39 | 65 s |

These are single seconds, sampled every five. So neither change shortened the longest wait at this scale, and neither was measured by itself.

`cold-cache-with-room`, shortened alike and at 30,000 payments a second, had a worst p99 of 0.34 s after the kill and 2.9 s in the freeze, and held its rate again within 13 s of that.
Its p99 was 20 ms or more in most seconds, with no fault too, so that machine could not show a recovery to 10 ms.

**At full scale** the fixed costs matter less. One run had both changes, on 32 cores of a slow host. In the freeze p99 reached 11.7 s, and it was 0.34 s just after the node's return.
But the job needed 155 s to catch up with its own cold start, and p99 reached 101 s meanwhile, so the kill could not be judged. The run ended at second 190 of 280 with no message, perhaps for lack of memory.

## Not kept: evicting whole trees

By age, every tree loses some rows, and then no task runs. [The patch](alternatives/whole-trees.patch) takes them from as few trees as it can while GETs are scarce. It may raise the rate in the freeze, but
the tasks that it stops wait as long as before. And a job whose reads never fit would lose its hottest rows.

## What to try next

1. The cold start at full scale. Nobody has looked at what limits its prefills.
2. Give a node that comes back the slots whose rows it still has.
3. Reload an evicted tree from its hot set, in two GETs, and not by a prefill, which takes eleven.
