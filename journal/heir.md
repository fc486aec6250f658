# The floor and the heir of a move

**The problem.** In `failover`, reads waited 0.3 to 1.6 s some 3 to 5 s after the frozen node woke. It showed in all four
runs of `fecd049` at `--scale 0.15` on 8 cores, and in all three at full scale. Three runs of `2e44860` had no such pause.

**Our wrong guesses.** We took it for a regression, and searched the commits between, which gave no clean answer: 414 ms at
`33894db`, 61 at the later `b49c2e0`, and 489 at `fecd049`. Then we guessed that the node passed for warm on the strength of copies that were 30 s old,
or that it had given up on its disk, as its log said. Neither was the cause, though the old copies play a part.

**How we knew.** We logged each load of a manifest by a follower, each claim, and each read that missed. In seconds since the node woke, for one partition:

| s | on the woken node, which is the *heir*: the target of a planned move |
| --- | --- |
| 1.0 | It is asked to load the holder's manifest, and those of 20 other partitions. |
| 2.8 | It has all 80 files. That took under 2 s, so it counts as warm. It is asked to load the next manifest. |
| 4.2 | It is the holder. That load has not ended, and the owner's floor has passed the first manifest. |
| 4.3 to 4.4 | Reads wait for the manifest, then for a file's metadata, then for a block. |

The floor waited for the standby, and for nobody else. So any heir that was slower than the standby could be below it at the moment of the move, and
three requests to storage in a row take up to 600 ms. A woken node is slow because it takes many slots at once, and its old copies all catch up in the
same lane. The floor had never waited for an heir, so the race was old, and timing decided which builds showed it.

## The options

`lab/sim/tests/moves.rs` has twelve tasks flush each second while a slow node joins. It counts `reads_behind`, and watches the floor of owners that ask for a flush.

| | reads that found the heir behind | slots move | an owner that asks for a flush |
| --- | --- | --- | --- |
| As it was. | 3 or 4 | yes | does not wait |
| The floor waits for the heir too, from each request, for up to 2 s. | none | yes | can wait 2 s each time, for as long as the heir is slow |
| The same, but [only after a quick answer](alternatives/proven-heir.patch). | | **none did**, in an earlier form of the test: it takes two quick answers in a row | should not wait |
| **The floor waits for the heir, unless the owner asks for a flush.** | none | yes | does not wait |

A review found the cost of the second. To hold the floor is free until a tail fills, and an owner says when that is near. So the last
takes the old risk for those owners alone: one cold read costs less than a blocked task. An heir that is overdue no longer counts as warm.

Its first form gave up on the heir at each such flush. A second review found that the heir's next request could undo that, and that it
outlived a drop. Now the floor itself knows what the owner has asked for.

## Measured

`tidemark bench failover --scale 0.15 --cache-on-tmpfs`, with both builds side by side on 16 cores each:

| three runs each | `fecd049` | `d72bcc6` |
| --- | --- | --- |
| the longest wait after the node wakes, ms | 32, **569**, 28 | 19, 20, 44 |
| GETs that reads waited for after that | 0, 39, 0 | 0, 0, 0 |
| payments a core-second | 8,954, 8,147, 7,995 | 9,056, 9,041, 8,244 |
| the longest wait after the node wakes, on 8 cores each and at other times, ms | **324, 336, 643, 614** | 21, 18, 20 |

With 16 cores the race is rarer, so the last row and the test say more than the first. Moves are no slower: in shortened runs, the woken node
had 21 to 24 partitions within 8 s in all seven without the wait, and 20 to 24 in all five with it.
**It has not run at full scale,** where reads also paused at the takeover itself.

## Found on the way

- A follower's answer from before a drop could, by our reading, have set the floor to an offset that was no segment's end. The owner would have
  stopped as fenced. News now names its incarnation, and such an answer is ignored. No test reaches that.
- A node that woke took its own pause for a hung disk, and said so. The disk now gets another deadline.
- With two of four nodes gone and their disks full, a holder's own file was once evicted, and a read waited 201 ms. We left that.
