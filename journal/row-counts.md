# How does a short range know which runs it needs?

## The problem

A card's newest ten events lie in several runs, and a range could only guess how many each has. A second wave of disk reads costs more CPU than a few blocks, so it also read spare runs while the disk had room.
With long histories, the youngest two or three runs fill the page, and it read all five that have the card.

## What changed

**Four more bits in each slot of a filter of prefixes hold the prefix's number of rows,** up to 15. A fuse filter can store any value in place of a fingerprint, so the count comes with the same three cache lines.
A range adds up the counts, youngest run first, and reads just those runs, in one wave. It does so only where the files' bounds show that the runs' rows follow each other. Anywhere else it guesses as before.

A count only decides what is read ahead. If it is wrong, as when rows have expired or are deleted in a younger run, the merge stalls and reads again. So no answer depends on it.

- The oldest run has no counts. It has most prefixes, and a range for the newest rows comes to it last.
- The counts are the high bits, so a shortage of memory takes them first, and an owner's copy of the low eight is unchanged.
- In a family, the count is that of the member with most rows of the prefix.

## What it gains

`twentieth-long` on a real disk, with a release build, on four busy cores. One node used the counts for 4 s and passed over them for 4 s, in turn, so both sides had the same trees.

| for each payment | disk reads, without and with | the serving thread's µs |
| --- | --- | --- |
| a family, 690 s | 2.86, **2.50** | 49.7, 46.0 |
| a family, 140 s of another run, just after a compaction of everything | 1.95, 1.94 | 38.3, 38.8 |
| two stores, 64 s | 4.55, **2.26** | 53.7, 38.0 |

In the last row the disk stalled, and the first side got 11% more lookups. For equal lookups it is 4.3 and 2.4. The second row made us think that the switch was broken: until the young runs have ten of a card's events, every run is needed.

The next figures compare two builds, which also differ by [three small changes](payment-cpu.md#what-was-changed). Each pair ran at once, with one seed.

| | before | after |
| --- | --- | --- |
| `spread --scale 0.02 --node-count 3 --no-family`: disk reads; payments a core-second | 1.37; 14,000 | 1.16; 14,600 |
| the same with the family | 0.71; 19,000 | 0.68; 19,300 |
| ten fresh draws of `shapes`, records a core-second | 1 | 0.97 to 1.05, and 1.02 in the median |

## Where the three scenarios stand

One run each, of 600 s after 20 s. `twentieth-long` is the first row above, with the counts on. `twentieth-flat` had its disk cache in memory. No answer was wrong.

| for each payment | Zipf 0.99 | Zipf 0.6 | long histories |
| --- | --- | --- | --- |
| disk reads | 0.87 | 1.59 | 2.50 |
| the target | 0.8 | 1.6 | 2 |
| bytes written; the target is 2,300 | 1,784 | 2,170 | 1,721 |
| filters and indexes, bytes a row; the target is 1.4 | 1.14 | 1.23 | 1.01 |

These move by a tenth or more with the window, and with the primary's stagger. Under Zipf 0.6 a minute took between 1.3 and 1.9 reads, and wrote between 1,500 and 5,400 bytes. So 2,170 is not a gain over [the earlier 2,688](families.md#what-it-gains):
that window had two compactions of everything, and this one had one. For the same reason, 1.59 does not show that the target is met for good.

Too little memory costs a family's reads gradually. In `too_little_memory_for_a_familys_filters_costs_reads_gradually`, 500 cards took 795 reads with all the memory that filters and indexes want, 801 with 70% of it, and 835 with half.

## What was not built

These are from a model that keeps every key in sorted runs, and merges them by the picker's rules. Bytes are without the ids, which add 320.

| blocks; bytes written | Zipf 0.99 | Zipf 0.6 | long histories |
| --- | --- | --- | --- |
| every run that has the card | 0.85; 1,569 | 1.48; 1,954 | 2.66; 1,592 |
| **with counts** | 0.84; 1,569 | 1.48; 1,954 | 2.48; 1,592 |
| and a count for each member, to skip a run with only an old profile | 0.83; 1,569 | 1.47; 1,954 | 2.48; 1,592 |
| and writing back an answer that took four blocks | 0.82; 1,577 | 1.44; 1,971 | 2.00; 2,033 |
| or three | 0.79; 1,649 | 1.37; 2,133 | 1.62; 2,561 |

**Write-back** would meet the target for long histories, for 28% more bytes. We had meant to pay for that by merging the ids less often, which does not work (below). It also needs a record that says that a prefix is whole, in every merge and cache.

**An earlier compaction of everything** trades as write-back does under either Zipf. The model had a smaller cache here. The share is 0.5, which the stagger lowers to 0.39 on average, so we left it.

| younger runs, as a share of the oldest | Zipf 0.99 | Zipf 0.6 | long histories |
| --- | --- | --- | --- |
| 0.5 | 0.95; 1,440 | 1.58; 1,791 | 2.65; 1,483 |
| 0.39 | 0.90; 1,546 | 1.49; 1,923 | 2.54; 1,592 |
| 0.3 | 0.86; 1,685 | 1.37; 2,090 | 2.39; 1,684 |
| 0.3, with ten runs at rest | 0.86; 1,608 | 1.38; 2,029 | 2.49; 1,528 |

**Merging the ids less often** halves their writes only with 23 runs, and a tree may have 12. Within that, nothing gains over 4%: a run that is left to expire takes a slot from the young ones, which are then merged more often.

| bytes written for an id, if a run is left once it has lived this share of the retention | 0.45 | 0.3 | 0.2 | 0.12 |
| --- | --- | --- | --- | --- |
| as shipped, with up to four such runs | **319** | 347 | 351 | 376 |
| with six | 319 | 358 | 485 | 566 |
| with four, and ten runs at rest | 308 | 308 | 313 | 328 |

## What stands in the way

A card costs a block for each run that has one of its newest ten events, and fewer such runs cost writes. Under Zipf 0.99 the owner's filter of ids also takes half of its cache. With all of that for cards, the model misses 8% less, which is about the gap to 0.8.
