# The compaction policy

## The problem

Compacting more makes reads cheaper and writes dearer. We want at most 12 runs whatever the debt, about 8 at
rest, write amplification of 8 or less at 33 GB, and space under twice the live data. Some trees are
overwritten, and in others every row dies of age.

There are three sources of figures. Amplification always includes the flush.

- **The model**, `crates/tree/src/compaction/picker/tests.rs`, runs the policy on sizes alone.
- **Real trees**, `crates/tree/examples/compacting.rs`: one thread, a bucket in memory, rows of 200 bytes.
  Flushes differ in size by up to 30 times. One run of each. Its times wander by a fifth or more.
- **`peak`** at scale 0.03 for 120 s, four variants at once on the same 8 cores, caches on tmpfs.

## What we built

The binomial schedule (Mathieu et al.) is defined by a count of flushes. A count is wrong after an import,
after expiry, and when flushes differ in size. So it is restated in sizes: a run with `p` places, compacted `d`
times, is due when the younger runs add up to `p / (d + 1)` of it. `d` is read off its size and the mean size
of recent flushes. A tree has 8 places for runs, 9 once it holds 1,000 flushes, and 10 from 4,500. These rules
go on top:

- Everything is compacted when the younger runs reach 0.8 of the oldest. A tombstone counts as two rows.
- If compactions find few overwrites in a tree with retention, that rule is off, and a run whose oldest row
  has lived 45% of its time is left to expire. Its files are dropped unread.
- A run is rewritten alone if its expired rows are 45% of the tree.
- A long compaction leaves out young runs that are smaller than what will be flushed while it lasts. That
  keeps places free. The primary measures how much that is.
- A compaction keeps, unread, each file that no other row falls into. This is levelling's partial compaction.

## The other side: tiering over a levelled last run

[alternatives/tiering.patch](alternatives/tiering.patch) compacts four runs of about one size, or the two
most alike if there are over ten. It shares the rules above, so only the schedule differs.

Real trees. Each cell is bounded, then tiering. Small trees hold 50 flushes (125,000 rows) and large
ones 2,000 (a million rows). Space is the most rows stored for each live one.

| load | amplification | mean runs | most runs | blocks a read | space | µs an update |
| --- | --- | --- | --- | --- | --- | --- |
| small, inserts | 3.43, 4.08 | 4.3, 3.3 | 8, 7 | 1.00, 1.00 | 1.03, 1.03 | 3.8, 4.1 |
| small, overwrites | 3.25, 3.60 | 5.4, 4.5 | 8, 9 | 1.00, 1.00 | 1.79, 1.81 | 2.2, 2.2 |
| small, retention, newest 10 | 2.63, 2.60 | 6.5, 6.4 | 8, 10 | 2.28, 2.35 | 1.54, 1.31 | 1.7, 1.6 |
| small, deletes | 4.79, 5.08 | 5.0, 4.1 | 8, 8 | 0.77, 0.77 | 1.50, 1.50 | 2.9, 3.9 |
| small, queue | 2.41, 2.74 | 3.1, 2.7 | 8, 7 | 71, 71 | 1.10, 1.10 | 1.3, 1.5 |
| large, inserts | 6.50, 6.30 | 6.5, 6.4 | 9, 10 | 1.00, 1.00 | 1.00, 1.00 | 5.4, 5.8 |
| large, overwrites | 6.24, 6.15 | 7.2, 7.3 | 9, 10 | 1.00, 1.00 | 1.81, 1.81 | 5.3, 5.2 |
| large, retention, newest 10 | 6.20, 5.99 | 7.6, 8.2 | 9, 10 | 3.52, 3.70 | 1.34, 1.29 | 5.0, 5.4 |
| large, deletes | 7.87, 8.01 | 7.1, 7.0 | 10, 10 | 0.77, 0.78 | 1.50, 1.50 | 6.3, 6.9 |
| large, queue | 7.25, 7.74 | 4.9, 4.0 | 9, 10 | 44, 44 | 1.01, 1.01 | 4.9, 5.2 |

The model at 32 GB with uneven flushes: amplification, and mean runs in brackets.

| flushes | load | bounded | tiers of 3 | tiers of 4 | tiers of 5 |
| --- | --- | --- | --- | --- | --- |
| 16 MB | growing | 6.22 (6.6) | 6.91 (5.8) | 6.17 (6.4) | 6.26 (6.8) |
| 16 MB | overwritten | 6.68 (7.2) | 6.93 (6.7) | 6.66 (7.3) | 6.65 (7.7) |
| 16 MB | expiring | 6.58 (7.7) | 6.43 (7.9) | 6.35 (8.4) | 6.27 (8.5) |
| 4.5 MB | growing | 7.26 (7.4) | 7.80 (6.6) | 7.40 (7.2) | 7.52 (7.5) |
| 4.5 MB | overwritten | 7.88 (8.1) | 8.52 (7.4) | 8.16 (7.8) | 8.16 (8.1) |
| 4.5 MB | expiring | 7.75 (8.6) | 8.10 (8.3) | 7.95 (8.6) | 7.95 (8.7) |

`peak`, with two seeds. The machine was busier for the second.

| policy | payments a core-second | amplification | disk reads a payment | most runs |
| --- | --- | --- | --- | --- |
| bounded | 13,175, 10,244 | 2.55, 2.61 | 1.21, 1.25 | 9, 10 |
| tiers of 4 | 12,679, 10,096 | 2.65, 2.70 | 1.17, 1.24 | 11, 11 |
| bounded, 4 places where there are ranges | 12,922, 10,236 | 3.25, 3.32 | 1.03, 1.05 | 9, 9 |
| bounded, 5 places there and 10 elsewhere | 12,946, 10,318 | 2.82, 2.80 | 1.06, 1.08 | 11, 11 |

**The bounded schedule stays, narrowly.** It rewrites less in small trees, has fewer runs at its worst,
and alone stays under 8 with small flushes. In large trees with large flushes the two are level. In
`peak` all four are within 4%, which two runs cannot tell apart.

## A test that was changed

The first policy was tested with 32 GB overwritten in uneven flushes of about 4.5 MB, and came to 8.75.
The test was then given flushes of 16 MB and a ninth run. But flushes by age are about that small at a
task's real rate, so the load is back, as `uneven_flushes_of_4_mb_into_32_gb_are_rewritten_at_most_8_times`.

It now comes to 7.88, **with 10 runs at rest and 8.1 on average, not with 8**. Both limits cannot hold:
11,400 flushes come between two full compactions, and with 7 places for them the binomial schedule, which is
optimal, writes each 7.9 times before the full compaction is counted. Smaller flushes or a larger tree will
pass 8 again. The model was also run with compactions at 500 times the rate of flushes, which is about right
for flushes a minute apart (7.81). At 20 times, an earlier draft came to 8.9.

## Dead rows

A tombstone is dropped as soon as the older runs' filters show that it hides nothing. For the rest, ranges
count the stretches of 256 or more dead rows that they step over. Once that has cost about as much as the
last compaction into the oldest run, the primary starts another, in an idle tree too. For a queue it rewrites
little more than the head and the young runs. Where dead rows are spread over all files it rewrites
the tree, and so takes long to be earned.

Rare reads never earn it. The queues above are read only 20 times a flush, and those reads take 44 to 71
blocks. Reads of a standby are not counted.

## Space

At rest the model stays at 1.80 times the live data, and at 1.87 when compactions take time. That leaves out files
in their grace period and a running compaction's output. While one overwritten tree was compacted whole, it took up to
2.8 times. **Later** a nearly full disk cache came to [start compactions sooner](reclaiming.md).

So a long compaction now swaps in its output in up to 32 stages, each in place of the files of the oldest input
that it has passed. The younger inputs stay whole until the end, and only repeat what the output has, so
the format is unchanged and no place is needed. A test holds such a compaction to under twice the live data.
Giving the output a run of its own would have freed the younger inputs too. But a file that straddles the
cut would then bring back a row whose tombstone had gone.

**The first version could give a wrong answer.** A stage kept the oldest run's
[edition](cold-cache.md#how-an-answer-stays-right). If the compaction was cut short, a later one dropped the
tombstones, which hid nothing by then. A cache or a hot set that was behind then had nothing to tell it of the
delete, and the row came back. It was found by reading, after the random tests and the simulation had passed:
their files were too large for many stages. A stage now takes the latest edition of its inputs.
`cached_answers_are_right_after_compactions_that_were_cut_short` has a file for each block, and without the fix
fails at its 126th seed. With it, 1,200 seeds pass. The simulation still reaches only about 35 stages in 200
seeds. **Later** it was made to [cut compactions short](simulation.md#what-a-seed-does).

## Debt

The policy never takes the twelfth run, so a flush at the cap can always merge into it and waits for
nobody. The partition's segments are then held back as if by a limit of 512 MB/s, which halves for each
16 MB in that run. So pressure follows the work that a partition causes. An earlier rule halved it with
each flush, and would in the end have stopped a tree that flushes a kilobyte.

Compactions queue in four lanes by size. Those have 5/16 of the memory budget, flushes an eighth and compactions at
the cap another. Files shrink with the budget, down to 1 MiB, so that the largest compaction fits its lane.
[compaction-debt](compaction-debt.md) has the scenario.

## Wrong guesses

- "Tiering explodes at depth", with amplification in the hundreds. That was a version with no rule for
  too many runs. With one it is a close second.
- Fewer runs would save CPU in `peak`. Half the places save 15% of the disk reads and cost 27% more writing.
- More runs were what small flushes needed. Ten alone gave 8.5. The larger loss was that every long compaction
  left out a sixteenth, even when hardly a flush would come meanwhile.
- The smallest run is no guess at the size of a flush, when flushes are uneven.
- The age at which a run retires matters little. From 40% to 75% the sum over 30 loads moved by under 1%.
- The first space rule weighed younger runs against all of the oldest. With retention and overwrites
  together, space reached 2.14. It now counts only what has not expired.
- A standby did not keep up with a fast compaction: its warming started over with each file announced, and 111
  reads missed after the switch in the test that is now there. Each file now gets a download of its own.
  A standby that is behind still switches after 2 s, since the owner's floor waits for it.
