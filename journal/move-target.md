# The floor and the move target

**Decision.** The floor does not wait for the target of a move. The move's last step waits for the target instead: after
its release the primary flushes no more, has the target switch to its last manifest, and only then lets the placement change.

**The problem.** In `failover`, reads waited 0.3 to 1.6 s some 3 to 5 s after the frozen node woke. It showed in all four
runs of `fecd049` at `--scale 0.15` on 8 cores, and in all three at full scale. Three runs of `2e44860` had no such pause.

**Our wrong guesses.** We took it for a regression, and searched the commits between, which gave no clean answer: 414 ms at
`33894db`, 61 at the later `b49c2e0`, and 489 at `fecd049`. Then we guessed that the node passed for warm on the strength of copies that were 30 s old,
or that it had given up on its disk, as its log said. Neither was the cause, though the old copies play a part.

**How we knew.** We logged each load of a manifest by a follower, each claim, and each read that missed. In seconds since the node woke, for one partition:

| s | on the woken node, which is the *move target* |
| --- | --- |
| 1.0 | It is asked to load the primary's manifest, and those of 20 other partitions. |
| 2.8 | It has all 80 files. That took under 2 s, so it counts as warm. It is asked to load the next manifest. |
| 4.2 | It is the primary. That load has not ended, and the owner's floor has passed the first manifest. |
| 4.3 to 4.4 | Reads wait for the manifest, then for a file's metadata, then for a block. |

The floor waited for the standby, and for nobody else. So any move target that was slower than the standby could be below it at the moment of the move, and
three requests to storage in a row take up to 600 ms. A woken node is slow because it takes many slots at once, and its old copies all catch up in the
same lane. The floor had never waited for a move target, so the race was old, and timing decided which builds showed it.

## The options

`lab/sim/tests/slow_replicas.rs` has twelve tasks flush about once a second while a node joins whose ranged GETs take 0.8 s. It counts
`reads_behind`, and watches the floor of owners that ask for a flush.

| | reads that found the move target behind | slots move | an owner that asks for a flush |
| --- | --- | --- | --- |
| As it was. | 3 or 4 | yes | does not wait |
| The floor waits for the move target too, from each request, for up to 2 s (`f57151d`). | none | yes | can wait 2 s each time, for as long as the move target is slow |
| The same, but [only after a quick answer](alternatives/proven-heir.patch). | | **none did**, in an earlier form of the test: it takes two quick answers in a row | should not wait |
| The floor waits for the move target, unless the owner asks for a flush (`d72bcc6`). | **3**, if the owners ask | yes | does not wait |
| After the release, the primary waits 2 s for the move target to load its last manifest as it would any other. | 3 or 4 | yes | waits once |
| **After the release, the move target warms up for at most 2 s and then switches, and the primary waits for that.** | none | yes | waits once: 1.6 to 2.3 s in the test |

The fourth was our choice for a time. It passed only because the same commit took the owners' `flush()` out of the test,
which was against our rules. The test has its first form again.

The second and the fourth both held the floor all through a warm-up, for the sake of one moment at its end. But from the release on, the floor
stands still anyway, and the old primary still answers reads. The new primary's claim already waited up to 2 s there for the files that it lacked.
That wait now comes before the placement changes and not after, so reads are still going to a warm copy. A move target that is level at the release, as most are when
flushes are a minute apart, costs no request and no wait. The floor is back to knowing only the standby.

**A wrong guess.** We expected one more manifest to cost the move target one GET, so we tried the fifth first. But with 5 MiB of memory it loads one file's
metadata at a time, and three slots were released together. Hence the limit is the move target's own, and it switches whether or not it is warm. Its first
reads can then wait for a file's metadata and a block, but not for a manifest. The test's move target has no disk, and reads there waited for 4 GETs in all after 4 moves.

A move target whose answer is 2 s overdue still stops counting as warm, so a move does not go ahead on the strength of an old answer.

## Measured

This is the fourth option against the first. **The handover has not been benchmarked.**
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
  stopped as fenced. News now names its incarnation, and such an answer is ignored. It [has a test now](regressions.md).
- A node that woke took its own pause for a hung disk, and said so. The disk now gets another deadline.
- With two of four nodes gone and their disks full, a primary's own file was once evicted, and a read waited 201 ms. We left that.
