# The payments job on Kafka Streams

**The problem.** The main job had been timed only through the Rust client. On Kafka Streams, with the same memory as RocksDB and state of 8 times
that, it ran at a third of RocksDB's rate once cards had 100 events, and fell seconds behind at half of RocksDB's rate.

**The answer.** The client learns how far reads of a key's history go, and fetches and keeps only that. The job then runs at about 3 times RocksDB
with 100 or 1,000 events a card, and 5.6 times with 10. The target is 4. Waits at the start of each poll and garbage collection are what is left.

## The benchmark

[The guide](early-measurements.md#the-payments-job) has the method and the figures. These were the choices:

- **Runs last for a time, and a model checks the scores.** With a fixed input, the slower side sets the length of a run, and a long run could not be compared at all.
  The model keeps only checksums. Both stores must agree with it on every record, and so with each other.
- **History is written in the order of time,** round by round, so a card's newest events lie in several files, as they would in production.
- **Events are kept for as long as the history lasts,** so that the live state keeps its size.
- **The floor is a hash table of each card's newest rows.** Kafka's own window store in memory visits every timestamp in a fetch's range.

RocksDB's settings, in records a second for each thread. Each group ran at once on a busy machine, for two turns, with 342 MiB:

| settings | rates |
| --- | --- |
| a write buffer manager that holds memtables to a quarter of 200 MiB | did not load in 10 minutes: files were numbered to 15,000 within 100 s |
| universal compaction, as by Streams' default; with 16 KiB blocks | 1,700, 2,631; 1,999, 3,053 |
| leveled; with partitioned indexes and filters | 2,589, 3,440; 2,313, 3,075 |
| leveled with blocks of 4, 8 and **16 KiB** | 3,176, 4,178; 3,663, 4,461; **4,063, 4,971** |
| leveled with blocks of 16, 32 and 64 KiB | 5,197, 3,875; 5,345, 3,565; 5,309, 3,532 |

## The cliffs

`PrefixReadCostTest` counts rows and requests for each. That is what each change gains by itself: they were timed only together.

| what was wrong | before | after |
| --- | --- | --- |
| A prefetch asked for 1,024 rows of a key, and so did a miss. For a read of the newest 10 of 1,500: | 1,024 rows | 10 |
| It always took the newest. For a read of the oldest 300 of 1,500: | 1,500 rows and a wait | 300, no wait |
| It walked all cached spans of the key for each record, and asked again for old rows that had been evicted. | every span | those with the rows to be read |
| When a prefetched page was split, only its lower half counted as prefetched. A read in reverse never came there, so the job's rules were dropped as useless, and the log blamed its keys. | 9 of 2,175 counted as used | all |
| An answer was merged with up to 4,096 of the key's unflushed writes. | 3,000 rows | under 100 |
| A rehearsal copied 1,024 cached rows for each read. | 1,024 rows | 10 |
| A busy key's writes stayed in the cache, though no read went that far back. After 2,000 writes: | 2,000 rows | under 15 |

`PrefetchDepth` keeps 128 samples of how many rows each read needed from either end of its prefix, and picks the plan that would have cost least. A wait counts as
1,024 rows, which is an estimate and was not tuned. A first patch took the deepest of the last 256 reads. That confirmed the causes, but one long read would deepen
hundreds of prefetches, and it had nothing for forward reads, late records or lookups of one window. A job that reads whole ranges gets 1,024 rows, as before.

## Before and after

32 cores, 100 events a card. The two builds took turns, each in turn with RocksDB. Time ran out before the third run of the new build.

| build | records a second for each thread | RocksDB | ratio | CPU, µs: instance + nodes | p99, ms | RocksDB's |
| --- | --- | --- | --- | --- | --- | --- |
| before | 3,511 | 6,730 | 0.52 | 179 + 117 | 11,451 | 119 |
| after | 20,345 | 5,988 | 3.40 | 59 + 25 | 132 | 127 |
| before | 1,549 | 4,925 | 0.31 | 220 + 170 | 3,230 | 136 |
| after | 16,703 | 6,063 | 2.75 | 56 + 42 | 143 | 125 |
| before \* | 909 | 5,747 | 0.16 | 505 + 314 | 5,465 | 131 |

The host took CPU away during the run marked \*. It also did at some time during each "after" or the run that followed it, which had 1,000 and then 10 events a card.
Single runs of the old build gave 3.82 times RocksDB with 10 events a card, 0.13 with 1,000, and 0.33 with state that RocksDB caches.

## Other levers

Each group of three ran at once on one disk, with 30 events a card and 1,300 MiB of state, for two turns. Take 15% for noise.

| change | rates | without it | cards fetched for each payment | kept |
| --- | --- | --- | --- | --- |
| The older half of a split span loses its credit. | 7,616, 7,198 | 6,512, 6,408 | 0.27 against 0.29 | no |
| **A span forgets the rows that no read takes.** | 8,268, 7,330 | 6,512, 6,408 | 0.25 against 0.29 | yes |
| Prefetch reaches four times as far within a poll. | 8,858, 8,643 | 9,450, 8,307 | | no |
| Requests have 8 to 32 keys, in place of 32 to 256. | 7,816, 8,171 | 8,190, 8,288 | | no |
| `max.poll.records=10000` | 10,305, 11,895 | 8,190, 8,288 | | as advice |
| The same, and four times the reach | 10,073, 10,248 | 9,450, 8,307 | | no |

I guessed that prefetch had too little memory, and that was wrong. The thread waits because prefetch starts anew with each poll. Larger polls are not the default yet:
they also change how much a thread buffers, rehearses and writes between two checks of the tails, and the fault tests have not run with them.

## Polling ahead

`EarlyPolls` holds a task halfway through its part of a poll. Streams then polls, and the next 1,000 records are prefetched while the task works on the other 500.
All records stay in Streams' own buffers, so its offsets, seeks and revocations hold. [Holding a poll back](kafka-speed.md#the-first-records-of-a-poll) would have had to fake those.
Each task holds only itself: if the first one held all, the others might never run.

Both builds ran at once, with 30 events a card, for three turns. The machine was too busy for the rates to mean much.

| state | load | waits for reads, µs a record: before, after | records a second for each thread, before | after |
| --- | --- | --- | --- | --- |
| 700 MiB | 150 to 270 | 37, 25 | 2,058, 2,761, 1,941 | 1,979, 2,995, 2,343 |
| 1,024 MiB | 130 to 150 | 23, 13 | 8,250, 6,654, 9,048 | 8,969, 7,700, 10,239 |

Over half of the waits are left. One likely cause: if a poll brings another task's records, Streams starts on those at once.

## Ten times as much

With the first patch, on a machine with a load of over 100, so only CPU time and counts mean anything. The base had 1 GiB of state, and took 88 µs a record in the instance.

| ten times the | instance's CPU, µs a record | what stood out |
| --- | --- | --- |
| rows for a key; keys; tasks | 64; 86; 57 | nothing |
| threads | 89 | garbage collection took 37% of the CPU, in the same heap |
| size of a value | 178 | a quarter of the prefetches went unused |
| rows that are read | 203 | 1,607 misses against 83, since that patch served only depths up to 64 well |
| cache | 122 | garbage collection took 57%: marking visits every cached row |

## What is left

- **The floor is 71,000 records a second for each thread, at 23 µs of CPU.** Tidemark has a quarter of that.
- **Waits** were 34% of the stream thread's time in a profile with the first patch. The events' reads still wait 16 µs a payment, of the thread's 50 to 60.
- **Garbage collection** is 21 to 33% of the instance's CPU, and grows with the cache. The cache and the tail have to leave the heap.
- **With state that RocksDB caches whole,** three turns under a load of 50 to 130 gave 1.43, 0.87 and 0.98 times its rate, with a p99 of 247 to 428 ms against 182 to 206. That needs a quiet machine.
- **The run of 30 minutes did not finish.** With 2.7 GiB of state, its folder grew from 4.7 to 9.7 GB in 13 minutes, which was all the disk that it had. Which process grew was not recorded.
  The nodes' CPU rose from 37 to 73 µs a record between the first five minutes and the second, under a load of 120 to 300. That may be another cliff.
- **A miss still sorts all of its key's unflushed writes,** though it copies few. A busy key seldom misses.
- **A read far back in a key's history,** behind more than 1,024 newer rows, is not prefetched.
