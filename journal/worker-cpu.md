# What a payment costs in the worker

**The problem.** At the baseline a payment took about 39 µs in the workers. For the full peak to fit 32 cores
it should take 15 to 18. **That aim is missed:** the one change that was kept saves about 9%.

## How it was measured

`peak` at scale 0.033 (20 tasks, 5 workers, 2 nodes), 14 s after 10 s of warm-up, new seeds, disk caches
on tmpfs, on 8 cores of a shared machine. One binary took 25 µs and, a minute later, 36. So the
candidates ran side by side on the same cores, and only figures of one round can be compared. Even those
differ by about 4% by chance. At this scale the nodes' least memory makes state 7.4 to 8 times row memory.

## Where the time goes

| share of samples at the baseline (scale 0.1) | |
| --- | --- |
| kernel, nearly half of it in the switch to the worker | 17% |
| Tokio, HTTP/2 and protobuf | 19% |
| the overlay's index, and records' headers | 16% |
| allocation and reference counts | 15% |
| the cache | 9% |
| the benchmark's input, job and receipts | 7% |
| copies, comparisons and the rest of the client | 16% |

No function of ours had over 8%. Those at the top do little but load from memory that was last used
seconds ago, so they probably wait for it. The machine has no hardware counters to prove that.

## Kept: one buffer for a range, and admission on the second visit

- A range's answer was a list of rows with two shared buffers each: four atomic operations a row, each
  of which waits for the loads before it. Now it is `Rows`, one buffer into which they are copied.
- A cached span was five allocations, and is one. It is read under its shard's lock, with no count.
- The records of a range are touched in one tight loop before they are parsed, so that their misses overlap.
- A full cache copied in every answer, to evict most of them unread. Now it takes a key on its second
  visit. The price is one more read from a node for each key that does come back.

| µs a payment in the workers | round 1 | 2 | 3 |
| --- | --- | --- | --- |
| baseline | 35.8 | 35.5 | 35.5 |
| with these | 32.6 | 31.5 | 33.5 |

The four were not timed apart. Reads that need a node fell only from 1.76 to 1.74 a payment.

## Tried and not kept

| what | workers, µs, with and without | why not |
| --- | --- | --- |
| Tasks of one primary seated on one worker | 37.2 / 40.3, 30.8 / 30.8, 31.6 / 31.8 | 23% fewer writes, but within the noise with 2 nodes. Try it again with many |
| A worker's tasks commit on one beat | 33.6 / 35.0, 31.4 / 31.8, 33.3 / 32.5 | no gain |
| A batch's keys in one buffer | 33.6 / 30.8, 31.4 / 28.5, 33.3 / 29.8 | worse: see below |
| jemalloc with huge pages and no purging, for mimalloc | 36.1 / 39.1, 29.1 / 31.7, 47.3 / 49.2 | a gain, and 2 to 5% in the nodes, but 30% more resident memory. With its defaults, 41.9 / 40.3 |
| Fat LTO and one codegen unit, for thin | 34.0 / 35.6 | one round, and a much longer build |
| A tick of 8 ms, for 4 | 34.7 / 41.9 | the median read takes 6.6 ms, which leaves no room under a p99 of 10 |
| Task caches of 1,400 MB, for 600 | 34.4 / 32.6, 31.4 / 31.5, 35.4 / 33.5 | 12% fewer blocks read, but no CPU saved that shows, and state is 6.6 times memory |

The first two were timed with the third in place on both sides. The allocator and the tick were timed without LTO.

**Later** four of these were taken after all. Seating by primary and larger caches gained
[in the nodes](node-cpu.md#the-third-pass), and are now `peak`'s settings. jemalloc came in
[to save memory](memory.md#the-allocator). Release builds have had fat LTO since `3c74651`.

## Wrong guesses

- **That wake-ups are most of it.** There were no eventfd writes at all, and 2.5 context switches a tick,
  which is near the floor. With a tick of 20 ms a payment still took 32 µs against 42. So about three
  quarters of the cost comes with the payment, and not with the tick.
- **That a better policy would spare the nodes.** Four tasks' partitions were driven alone, with 4 MB of
  cache and Zipf 0.99. Profiles and ranges missed 38.1% and 44.8% of the time before, and 37.3% and 44.2%
  after. No setting of probation, ghosts or the visitors' memory lowered their sum by more than a point.
  Three times the cache gives 30.8% and 34.3%.
- **That fewer allocations for keys must help.** That version ended each range at the next card's key.
  For a card that ends in `0xff` such a range is not within one prefix, so it is not cached and it turns
  the overlay's index into an ordered map. That is the likely cause. `Range::prefix` has no such trap.
- **That a build without LTO is good enough for timing.** It took 31.7 µs against 25.1.

What was left to try: looking up all the queries of a read together, so that their misses overlap; pages that
stay packed from the node to the answer; answers in a buffer that is reused, which may be what jemalloc gains;
and a build guided by a profile. **Later** [pages stayed packed](node-cpu.md#the-second-pass).

## Replay

This is the first pass; [replay](replay.md) has the second.

`cargo run --release --example replay_rate target/release/tidemark 128MiB 256MiB` replays 4 million
records of 200 bytes into an empty partition that has a standby, with storage at 20 to 200 ms and
100 MB/s a request. **The aim of 500,000 records a second is missed.**

| thousands of records a second, until open returns | 2 uploads at once (as it is) | 4 |
| --- | --- | --- |
| a tail of 128 MiB (the default) | 306, 288, 328, 299 | 254, 301, 287 |
| 256 MiB | 389, 413, 345, 375 | 391, 377, 387 |
| 512 MiB | 400 | |

These are lower than the figures in [tail](tail.md), which came from another program, a shorter log and
an earlier tree. Four times the tail gains only a third, so the tail is not the only limit. The guess
that a flush waits for its uploads was wrong. What remains is that a partition's flushes run one after
another, each sorting and packing on one thread, and that the floor then waits for the standby. Their
shares have not been measured.

A replay could forget records as soon as they are applied, since the log still has them. It was not
built: if the primary then died, the replay would have to read the log again, and one that stops half way
through a compacted log cannot be taken up.
