# What does a read cost a task, and how are its writes indexed?

**The decision.** Queries and answers lie in a `ReadBatch` that is used again, and travel packed. Writes are indexed in hash chains: at once if
they follow a read, and otherwise several at a time. **This gained little:** a worker still takes about four times what [the prototype](read-engine.md#the-distance-to-the-prototype)'s does.

**The problem.** Of a worker's 25 to 30 µs a payment, half was in the client's own code. A read allocated for each key, bound and answer.
Each write waited for about seven cache misses in turn, in [the overlay's index](tail.md) and in [the cache](known-ranges.md).

Figures are taken as in [read-engine](read-engine.md).

## Batches

An answer is copied once, into the batch, and borrowed from there. Borrowing from the cache would save that copy, but a job writes
while it holds its answers, and a write moves rows. All answers share one buffer, and a range that is continued after a round trip waits
in one of its own until it is whole.

`read_some` returns whichever answers are ready, and leaves the rest to prefetches. So a job that may process records out of order need not
wait for a cold one. Prefetched answers stay until their read ends. In a first draft each left as it was used, and a read that is dropped and
repeated could have fetched them for ever.

With [frames](frames.md), which gave about 2 µs of it, a worker went from 33.5 to 29.3 µs.

## The overlay's index, a second design

| | a table of groups (first) | hash chains (**kept**) |
| --- | --- | --- |
| a write | control bytes, the group, its handles, and the last record's key | one bucket, and an append |
| a trim | visits every bucket, in steps | drops the oldest links |
| a range within a prefix | a binary search | walks the prefix's records and sorts them |
| a prefix with very many records | stays cheap | adds an ordered map, once walks have cost as much as that would |
| share of a worker's samples | about 8% | about 6% |

Side by side the totals differed by less than such pairs do by chance. The chains stay because they need no sorted insert and no
trim in steps unless ranges cross prefixes. The first design is the parent of `497424c`.

**What failed.** At first one walk of all records was enough to order a store. A transaction that is run again after an abort reads its
hottest keys many times, so the map was built after every abort, and cost 2% of the samples.

## The cache

- **Parts of a split range inherited its credit.** A hot key's old rows, which nobody reads, stayed for up to eight passes of the hand, and in the
  larger stores ranges in the B-tree held 7 to 36% of the bytes. Now a part gets one pass. A payment's reads at nodes fell from 1.72 to 1.67, and its blocks from 1.40 to 1.22.
- A range that gains a row and sheds one of the same size writes over it, where it was packed again.
- A filter of the prefixes in the B-tree spares other keys that search.

## A second pass

Three changes together took a worker from 27.0 µs to 24.3 and 25.0, in two runs side by side.

- **One buffer for all answers.** At first each query had its own. By the next tick they had all left the processor's cache.
- **A write that follows a read is indexed at once.** Put off until the next tick, it met the lines that its read had just loaded cold again.
- **An abort deletes the rows that it had added,** where it cut their ranges in two. The pieces went to the B-tree, and made every lookup search there.

**Most of a worker's cost is for each tick, and not for each payment.** With the same rate and rows, a worker took 27.9 µs a payment as the scenario has it, 15.7 with
ticks of 20 ms and not 4, and 18.0 with all tasks in one process. That is about 200 µs a tick, in which it sleeps twice and passes through over 2,600 cache lines of code.

| tried against that | result |
| --- | --- |
| the program's code in huge pages | 24.0 µs against 20.6. Each process then has its own copy, so workers no longer warm the caches for each other |
| `opt-level = "s"` | 8 to 10% more CPU |
| one request for all of a worker's tasks | not built: their requests share a message already |

## What is left

This is from before the second pass.

Of 27 µs, by the innermost frame that is ours or Tokio's:

| | µs |
| --- | --- |
| the kernel | 7.2 |
| the cache and the overlay, much of it waiting in prefetches | 7.3 |
| Tokio's tasks and timers, with the futures inlined there | 3.9 |
| the job and the benchmark | 2.6 |
| the stream and protobuf | 1.9 |
| the read's own steps | 1.9 |
| the log's client, commits, and all else | 2.2 |

**Wrong guess:** that overlapping the misses would hide most of the 7.3. Pages are walked only a few at a time, and a payment touches about 25.

**Not taken.** An allocator that never gives pages back keeps its huge pages, and saved a worker 2 to 3 µs at twice the memory. That is the job's setting and not
the client's, so the benchmark does not use it.
