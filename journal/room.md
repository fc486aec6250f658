# When the copies do not fit

## The problem

`failover` has `peak`'s four nodes, and loses two. It failed, and was given more nodes, memory and
disk. That hid a real fault: a node that had no room for all its copies treated a standby's like a
primary's, and then served neither.

The scenario has its first form again, and so has `rolling-restart`. All figures are single runs at
scale 0.1 and the scenario's own 37,880 payments a second, with shortened times and disk caches on
tmpfs. The cores were the run's own, on a busy machine. None gave a wrong answer or lost an update.

| `failover` | longest pause | read p99, worst 5 s | most GETs in a second | seconds with a p99 over 100 ms |
| --- | --- | --- | --- | --- |
| before, 60 tasks | 7.0 s | 6,816 ms | 2,122 | 31 of 100 |
| with places and filters that yield | 1.9 s | 1,679 ms | 868 | 7 of 100 |
| the same, 600 tasks, 8 cores | 0.71 s | 317 ms | 2,659 | 6 of 120 |
| **all of the below, 600 tasks, 16 cores** | 0.78 s | 153 ms | 1,402 | 1 of 120 |
| all of the below, 60 tasks, **96 GB of disk** | 47 ms | 6.4 ms | 590 | none |

```
tidemark bench failover --scale 0.1 --tasks 600 --seconds 120 --cache-on-tmpfs
```

## The target was missed, for lack of disk

[Compactions now make the copies fit](reclaiming.md). This is how it stood before.

After the kill, any of three nodes may be the next to fail. To be warm for that, they need two copies
of every file. One copy is 23 to 27 GB at full scale, as compactions come and go, and compactions under way add
to it. So they need 47 to 53 GB and more, and have 48. What does not fit is read from storage when the
second node freezes, and a task with a few misses in a row has paused for over 250 ms.

The last line of the table has the same nodes and memory, and meets every target. Smaller files would
do as well as larger disks.

`rolling-restart` is down to three nodes only for moments, and a move target takes its room from standbys.
Of two runs with 60 tasks, the later met its targets: a pause of 45 ms, a p99 of 6.0 ms, 1,136 GET/s.
The earlier **missed**, with 336 ms and 68 ms. It had 42 misses just as a node left, and one slow
stretch with none. We found the cause of neither.

## Memory: filters go, indexes stay

Metadata used to be evicted whole, at half of memory, whoever it was for. A read then loaded all of a
file's metadata to probe it once, and evicted another's: 14,000 times a second.

- **Probe evicted filters on disk.** A probe touches three places, and the checksum covers the whole.
  It needs a new format, and was not built.
- **Keep the index and do without the filter (chosen).** The index is a tenth or less. A read looks in
  one block for nothing, which is about what a probe on disk would cost. Filters come back only into
  free room, or in place of those unused for 10 s, so nothing goes round.

A standby's filters go at half of memory, and a primary's at three quarters. They come back from the
disk cache at the first read. Without a disk the limits are 40% and 50%. At 75%, the filters of a
compaction's output pushed out hot rows, which a test showed.

## Disk: whole trees have places

The disk cache evicted file by file, so every standby lacked a few, and downloaded them again as soon
as a compaction made room. A primary's files that filters had kept from being read went too.

Now trees that are served always have a place. Standbys get the rest by the primary's count of block
reads for each byte. The others' files count as free room.

## What made the GETs

With 600 tasks, standbys take about 500 a second to follow flushes and compactions, and new ones 400 more
after a death. That goes by the number of trees, so full scale should add little. The rest was waste:

- **Hedged reads at standbys without files,** up to 2,600 a second while CPU was short. Such a standby
  now refuses them while the primary answers it.
- **Standbys that got their place back** downloaded at full speed. They now go at a new standby's pace.
- **Trees that all start writing at once flush together** for half a minute: 1,535 in one second of
  the warm-up. Each partition [now has its own moment](reclaiming.md#what-else-was-in-the-way).

## Wrong guesses

- Memory was taken to be the whole cause. Once filters yielded, the disk was what was left.
- A copy could become the primary while it was still loading as a standby. When that load ended, it
  took itself for a standby again. That cost little until a standby's files were the first to go.
