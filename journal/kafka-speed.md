# What is left between a Streams job and RocksDB's speed?

**The decision.** Reads that can be foreseen are sent without a wait: the next page of a queue, and several pages of a long scan. An owner that is short of memory has
its flushes run back to back. The client does not poll ahead of Streams. [The guide](early-measurements.md#every-kind-of-job) has the table, and **the targets of 0.8
for each job and 1.2 for the median are missed.**

**The problem.** Once keys were learned, few reads missed, and yet most jobs ran at 0.6 to 1.0 of RocksDB's rate. A profile by the wall clock showed why one by CPU did
not: the stream threads took less CPU than on RocksDB, and waited. It also bounds the gain. In an aggregate RocksDB is 22% of the thread's time, so a store that cost nothing would reach 1.28.

All figures are single runs of `scripts/kafka-example operators` on a virtual machine of 8 cores, with 32 MiB unless they say otherwise. Its speed changed threefold within the hour: RocksDB ran
`json-field` at 85,000 events a second, and later at 184,500. So waits and stalls say more here than rates do.

## What waited

| what | before | after | the change |
| --- | --- | --- | --- |
| `timers`: reads of the queue's head | 9.8 s | 2.0 to 2.3 s | A page that continued another is marked, and its first read asks for the next, as Linux does for files. |
| `timers`: the partition's lock | about 11% of the thread | under 3% | Each page sorted the overlay's new writes, and every comparison missed the processor's cache. They now carry 16 bytes of their key. |
| `sweep`: pages and prefetches | 12.9 s | 5.6 s | A page's start was known only once the last had come. A scan now leaves keys at which the next is split, and has four requests under way. |
| `timers`: full tails | 21% of the run | 6%, 8% | A node ignored a request to flush until the standby had loaded the last flush. `flush_next` is never ignored. |
| `hashed-chain`: all reads | 14.8 s | 9.6 s | See [the rehearsal](kafka-prefetch.md#the-rehearsal). |

## The first records of a poll

They wait for their prefetch, about 4 ms for each 1,000 records. That is more than the round trip, since a thread uses rows nearly as fast as a node finds them.

| option | `json-field` waited | |
| --- | --- | --- |
| **Requests of 32 keys, doubling to 256 (kept)** | 3.8 s | |
| Fewer and larger: 32, 128, 512 | 4.3 s | The third comes after it is needed. |
| Up to 128 | 3.3 s, 3.5 s | Within the noise. |
| `max.poll.records=10000`, and a longer window | 2.0 s | As a default it would make a slow job poll ten times less often, and so delay each rebalance. |
| The same with 30,000, and fetches of 4 MB | 0.9 s | It shows what the next option would gain: about a tenth of the run. |
| Hold one poll back, and prefetch for it meanwhile | not built | The consumer's position, lag, pauses, seeks and revocations must all be faked for the held records, on six versions and two protocols. A mistake loses input. [Polling ahead](kafka-payments.md#polling-ahead) was built in its place. |

## The tail

A write stays in memory for about half a second: it waits for a flush to start, for two PUTs, and for the standby's GET. With 32 MiB that caps an instance near 45 MB a second, or 95,000 of
these events, whatever the operator. On the machine's fast spells that cap was most of the table. It rises with the memory, and the default is 16 times as much with the benchmark's heap.

Not built: overlapping flushes for an owner that sets `flush_next`, and dropping the tail at the durable offset while it is full. Each would shorten that time by perhaps a third, and leave the standby behind for a moment.

## Wrong guesses

- **That a join of tables which differed from RocksDB's was our bug.** It is Streams' own, in 4.4.0. A flush marks all of a record cache's entries clean before it writes them. The join then reads both
  caches, which can evict such an entry, and a later read finds the old row. One input gave four results in four runs on RocksDB, and the same on both stores with no cache. A map that was kept beside our store agreed
  with every read. It depends on timing, and our runs had it more often. The benchmark's join now has no record caches.
- **That a short run is fair.** In runs of ten seconds the JIT compiler takes a third to a half as much CPU as the stream threads, and RocksDB's code needs none. `json-field` ran at 0.77 of RocksDB's rate,
  and two minutes later, with three times the memory and the state, at 1.09.
