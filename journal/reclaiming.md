# Making two copies fit

## The problem

After `failover`'s first loss, three disks of 48 GB in all must hold two copies, or the second loss
[is partly cold](room.md). Each figure is one run on 8 cores of its own, with disk caches on tmpfs. None gave a wrong
answer or lost an update.

| one copy, at full scale | GB |
| --- | --- |
| live rows, at [their stored sizes](file-format.md): `history` 11.5, `seen` 5.0, `profile` 4.1 | 20.6 |
| the files after the preload, when nothing has expired | 22.7 |
| the files just before the oldest runs are rewritten | 26.7 |
| the room | 24.0 |

Dead files leave the disk at once, compactions under way hold little, and the three nodes were within 2% of each other. So it
is dead rows. The policy lets a run expire for up to 45% of the retention, and lets younger runs reach 0.8 of the oldest.
That is right while there is room.

## The options

Only the last was built.

- **Keep files, not trees, by reads for each byte.** `seen` is nearly all answered by filters, but the 1% of repeats fall
  evenly on all of it. A mean task would miss six times a second without it, and be stalled for 40% of the time. No
  file is cold enough.
- **Keep blocks.** Three fifths of `history` are old events of busy cards, which no read reaches. But a standby cannot
  know which blocks of a new file those are, and the disk cache keeps whole files.
- **Compress harder.** Half of each value is random, so there is a tenth to gain, and every read would pay for it.
- **Always compact more keenly.** Every user would pay, and most have room.
- **Compact more keenly as the disk fills (chosen).** From 85%, a compaction into the oldest run starts if it would free half of
  what it reads. By 95% a fifth is enough. So it settles where the files just fit, and does no more than that takes.

It goes by the primary's disk or its standby's, whichever is fuller. With only the primary's, a node that came back took
the busiest tasks and had room, while their standbys had none. Nothing starts while other compactions are behind, or beyond 125%.

In `failover` the disks settle at 93%, about ten seconds after the takeover. The price is an amplification of
4.0 over the whole run, against 3.0 in a run of half the length before. A cluster whose live rows stay at 100
to 125% of its disks pays that for good, and gains only some more standbys with a place.
`peak --scale 0.1 --seconds 170` started no such compaction.

| `failover` | longest pause | read p99, worst 5 s | most GETs in a second | GETs for misses |
| --- | --- | --- | --- | --- |
| scale 0.1, 600 tasks: before, at half the length | 758 ms | 65 ms | 2,528 | 1,311 |
| with these compactions | 293 ms | 50 ms | 1,405 | 125 |
| and most of the below | 67 ms | 14.9 ms | 1,094 | 0 |
| scale 0.15: with these compactions, and standbys without filters turning reads away | 110 ms | 15.9 ms | 802 | 216 |
| **all of the below** | 49 ms | 8.2 ms | 560 | 0 |

```
tidemark bench failover --scale 0.15 --cache-on-tmpfs
```

With 600 tasks the run takes 6.5 of its 8 cores at rest. Its slow seconds are those in which bursts of compactions take
the rest, and not those of the faults.

`rolling-restart` paused for 43 ms at scale 0.1, and for 54 ms at 0.15 and 150 s. Neither run had a miss. The 336 ms of
[an earlier one](room.md) came with misses as a node left, which fits the hedged reads below. It was not reproduced.

## What else was in the way

- **Flushes were throttled when memory was short,** though they are what frees it. A flush counted as twice its input,
  and as three times that when short, for as long as its upload took. At full scale that allows about 120 MB/s, and one of
  two survivors needs 114. It now counts once. An owner that is refused as busy also waits 50 to 100 ms, where it waited 4.
  With 600 tasks on two nodes, refusals ran at up to 19,000 a second for as long as the freeze lasted. They now reach
  13,000 while the tails are sent again, and come in short bursts after that.
- **Trees flushed in waves** for half a minute after a start: from 40 to 3,400 PUTs a second. Each partition now has
  its own moment in the flush age, and goes back to it whatever happens.
- **Hedged reads went to standbys that were still downloading,** or that had not yet heard that they were standbys. Both
  turn them away now. One such second had 863 misses.
- **An overloaded primary passed for a dead one.** A standby that was behind gave it 100 ms, and then read from storage.
  A primary that has answered late now gets eight times as long, for 5 s. `peak --scale 0.2 --node-count 4 --rate 330000`,
  which is a third more than the cores carry, went from 7,630 misses to 391. It commits no more than before.
- **Each new standby reviewed the places of all trees,** on a thread that answers reads. They now share one review.
  This was found by reading, and its gain was not measured.

## Wrong guesses

- A standby without its filters should turn hedged reads away too, since they cost it more. But at a freeze every first
  read then waits for the probe: that second's p99 was 76 ms, and 6 to 10 without. It was taken out.
- A probe of 50 ms would halve that wait. Under load it only made more primaries pass for dead.
- Moves were slow for the flush that each open makes. At scale 0.25, with all cores busy, every such flush is
  over in 0.9 s, and in 0.7 with the wider lane. The rest of a move's 1.6 s is CPU for the first batch of
  reads.
