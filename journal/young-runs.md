# How do compactions on nodes without disks take fewer GETs?

**The decision.** Where merges would take much of the GET budget, a flush's file stays in memory, and the next flush merges into it.
Up to three or four flushes of a growing store then leave one run to be fetched, and a small store that is overwritten leaves none.
[The tree's page](../crates/tree/README.md#young-runs) has the rules.

**The problem.** In `cold-cache-with-room --scale 0.06`, merges and the checks before deletes took 108 to 143 GETs a second before any fault. Two survivors have 144, and a takeover needs all of them.
The aim was under half.

## Why fewer merges alone cannot do it

Each run is read once when it is merged, with one GET however small it is, and each flush makes one run. So the GETs are the flushes, 86 a second here, whatever the schedule.
A run escapes only if it expires unmerged, which a cap of 12 runs allows to few of a store's 40 flushes, or if it is still in memory.

To keep each run until the schedule comes to it would take the files of about three flushes of every tree: 50 MB of a survivor's 70. So the flush comes to the run instead.
That makes the same PUT a little larger, and needs only one run of each tree in memory.

## Measured

The scenarios with shortened times, at `--scale 0.06 --seed 23`, in single runs on four cores of a machine whose load was 100 to 170. So trust the counts, and not the times.
A trace gave each GET its cause.

| GETs a second | before | young runs |
| --- | --- | --- |
| `cold-cache-with-room`: merges, with four nodes | 98 to 103 | 22 |
| with three | 90 to 92 | 14 |
| with two | 66 to 76 | 39 |
| `cold-cache`: merges, with four nodes | 110 | 25 |
| with three | 113 | 24 |
| with two | 38, while most tasks stood still | 76 |
| the checks before deletes, for each node | 4.5 | 4.5 |
