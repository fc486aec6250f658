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

The scenarios with shortened times, at `--scale 0.06 --seed 23`, in single runs on four cores of a machine whose load was 60 to 250. So trust the counts, and not the times.
A trace gave each GET its cause. Unless a row says otherwise, a task has three partitions, and the nodes are one build with a switch for each lever.

| `cold-cache-with-room`: GETs a second | before | ten runs at rest, not eight | young runs | with families too |
| --- | --- | --- | --- | --- |
| merges, with four nodes | 103 | 94 | 22 | 35 |
| with three | 90 | 92 | 14 | 21 |
| with two | 66 | 68 | 39 | 36 |
| most runs of a tree, with four nodes | 9 | 11 | 8 | 8 |
| MB a second in the PUTs of files, with three nodes | 18.6 | 18.4 | 15.1 | 19.3 |

| `cold-cache`: merges, GETs a second | before | young runs |
| --- | --- | --- |
| with four nodes | 103 | 25 |
| with three | 102 | 24 |
| with two | 63 | **76** |

- **With room, merges and checks take a third of two survivors' 144.** The checks are 4.5 a second on each node.
- **In `cold-cache` two survivors miss that aim.** Their working set leaves young runs under 1 MB. Before, merges were fewer only because flushes waited for them.
- **More runs gain nothing,** as the arithmetic says, so they were not kept.
- **Checks at a thirty-second of the budget** save 2.2 GETs a second on a node, and dead files stay twice as long. They stay as they were. A primary's own compare-and-swap shows as much as that read,
  so it could stand in for it. That was not built, since one commit for a whole node would share the check anyway.
- For half a minute after a node has left, each survivor also reads about 10 manifests a second. That is probably the scan for its orphans.
- **Write amplification** rose from 2.42 to 2.65, but fewer hot sets are saved, so PUTs carry less.
- Nodes with disks keep no young run, which a test checks. In four runs of `peak --scale 0.004`, trees had at most 9 runs before and after. Write amplification was 2.4 to 3.0 before, and 2.3 to 3.3 after,
  so those runs are too small to show a difference. The larger scenarios with disks were not run again.

### The time until tasks are served

| seconds until half, 90% and all are served | after the kill | after the freeze |
| --- | --- | --- |
| before | 1.0, 1.3, 1.4 | 2.3, 3.3, 3.4; in another run 5.1 |
| young runs | 1.2, 1.4, 1.4 | 2.5, 5.0, 5.0 |
| with hedges that are sent again, and leaner filters | 0.9, 1.4, 1.4 | 2.3, 3.3, 3.8 |
| with families | 0.8, 1.2, 1.5 | 2.3, 3.2, 3.7; then waits of **10.8** |
| with the two fixes for families | 0.8, 1.2, 1.3 | 1.8, 2.4, 2.6; then waits of 4.2 |

With all of these, `cold-cache` served all tasks 1.3 s after the kill and 3.7 s after the freeze, which was its longest wait. Its start had waits of 14.5 s, and two survivors' merges took 78 GETs a second.

**Young runs do not shorten a takeover.** Its GETs already went before those of merges. It needs two or three for each partition, which [images](images.md) cut to one.

**The 5.0 s were not the cache's.** A read that was under way as its primary froze was hedged at once. The cold standby refused it, since its own probe takes half a second, and the read then waited out its timeout.
Both clients now send such a hedge again.

**Families brought two faults.** A prefill took each card's profile for a prefix worth keeping, so the cold cards' pushed out the busy ones, and the start took 23 s.
And while a hot set caught up, a span whose rows were in doubt was empty for a moment, and joined its neighbour. The history's limit of ten rows then counted the profile too, and the next read missed.

## Wrong guesses

- **That young runs had cut the longest wait of `cold-cache` from 26 s to 5.7.** The second run's nodes were built without the lab, which left their trees 12 MB more. With the same build and no young runs it was 5.8 s.
  So that scenario turns on a few MB at this scale.
- **That young runs could hold their memory until the next flush.** A takeover's hot sets then evicted protected rows. Now a copy goes as soon as those need its room.
- **That they should always be on.** They change which runs exist, and rewrite rows for nothing where GETs are plentiful.
- With one merged young run, a prefill no longer saw which keys had been written twice, and left them on probation. Misses of profiles rose from 37 to 123 a second. It now goes by the run's count of replaced rows.

## Why the cold start is slow

The preload leaves no hot set, since nothing has been read. So each tree earns a [prefill](prefill.md), and that of a history reads **all its runs** to keep each card's newest ten events.

| in the first 12 s | |
| --- | --- |
| whole files of histories | 1,006 GETs and 687 MB, to keep about 40 MB |
| of profiles | 689 GETs, or about 200 with young runs |
| misses that those prefills then answered | about 700 GETs |
| the budget | 288 GETs a second |
| p99 is under half a second after | 16 s; 12 with young runs |
| the longest wait | 11 s; 9 with young runs; 12 to 15 with families, whose prefills read the cold profiles too |

At this scale the GETs bound it. But nodes and workers also need 2.5 cores while they catch up, which is over 40 at full scale. With another program on the same four cores, the start took over 20 s here too.
So at full scale on 32 cores it is probably bound by the CPU, with 11 GB to unpack and select from. We did not run that.

A prefill could stop at the first run that is older than each busy card's tenth event, which by calculation reads 40% of the bytes. Or the writes could build the working set, as [images](images.md) try.

The stand-ins do not outgrow a machine of 128 GB by themselves. The bucket took 2.5 GB here, which is 42 at full scale. The rest of their 69 GB was probably the log, which is not trimmed while a job is behind. So the bucket stays in memory.
