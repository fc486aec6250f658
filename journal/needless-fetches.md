# What does a task fetch and not use?

**The decision.** Each read-ahead needs evidence that it will be used, and an announced read never depends on the cache alone. Eight faults of that kind are mended.

**The problem.** Some [random workloads](shapes.md) cost far more than their reads explain, and some never caught up once they were behind. Profiles showed only copies and system calls.
So we logged each round trip and page of 100 draws, and compared the bytes fetched with the bytes returned, and the round trips with the ticks. That found what
[the profiles](round-trips.md) had hidden.

| what the log showed | cause | cure |
| --- | --- | --- |
| Short reverse ranges fetched 10 times their bytes. | Any known range below was taken for a sign that the read's end moves. What was read ahead above it doubled each time. | With no prefix, a reverse range that is open below reads nothing ahead, and a short one only one row. Java too. |
| A long scan fetched 1.65 times its bytes. | Its pages were taken for sequential misses. | Only its first page counts. |
| A queue fetched twice its bytes. | Two read-aheads asked for the same rows. | The one beyond the head wins. |
| So did a queue that was scanned. | A first page of known rows dropped the prefetch of the rest. | It keeps that. |
| A read amid deletes fetched them 8 times. | Its next page, four times as long, ran on through a range that was known to be empty. | It stops there. That left 4 times: see below. |
| After an abort, each poll of a timer queue made up to three round trips. | The gap lay within one prefix, which had been [guessed](guessed-prefix.md). It was cached by that prefix, where a range across prefixes does not look. | A gap beside a range that crosses prefixes is kept in order with it. |
| A task that was behind made a round trip for each read. | Its large batch evicted rows that were known at the prefetch, or answers that had been announced twice filled all room. | Such a read brings the next announced ones along. Answers that have been read make room. |
| The same, with ranges of over 32 KiB. | A node cut pages to that when a request had many. | A prefetch's pages may have 256 KiB, and its request has only as many ranges as filled the last reply. |

## Measured

As in [file-bounds](file-bounds.md#measured). **These are draws that we had traced.** The later build of each pair also has other work on flushes and compactions.

| seed, draw, rate | its reads | before | after |
| --- | --- | --- | --- |
| 707, 19, 2,000 | 6 rows in reverse, amid a sweep of deletes | 1,786 | 3,469 |
| 606, 14, 16,000 | 2 rows in reverse | 16,815 | 27,967 |
| 707, 9, 1,800 | 44 rows in reverse | 1,480 | 2,267 |
| 707, 1, 7,200 | 4 rows in reverse | 11,022 | 15,641 |
| 808, 36, 14,000 | ranges of 35 KB, at a rate that makes it fall behind | 3,507, and held 40% of its rate | 6,699, and held 98% |
| the same at 5,000 | | 7,749 | 7,720 |
| 808, 5, 8,000; 38, 12,000; 20, 10,000 | queues | 34,202; 52,170; 41,210 | 36,129; 53,784; 43,156 |
| 808, 16, 10,000; 606, 25, 8,000 | ranges that it did not aim at | 19,258; 7,628 | 18,610; 7,209 |
| 808, 1, 20,000; 606, 20, 8,000 | the same | 18,762; 7,614 | 19,023; 7,564 |

## What failed

Sizing a request by its largest page, so that none is cut, left about six ranges in each. A task that was behind then waited for one small round trip after another.

## Left alone

- A stretch of deletes that took a megabyte to learn is worth no more to the cache than any other hit, so it is evicted and learned again.
- A range whose end lies in the past still asks for one row beyond it.
- The benchmark's job takes every range of a store with rising keys for a poll, and prefetches only a batch's first. That costs us a round trip for each of the others. We did not change the job.
