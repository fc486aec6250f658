# Flink writes back

The ratios to RocksDB here are of earlier builds. [Another entry](clients-against-rocksdb.md) has the current ones.

**The problem.** Every call of a Flink state crossed the whole client core, and every version of a row went to a node. A job with 20 values of 160 KiB sent 4.9 GB for 3.3 MB of state.
Replacing a list of 200 made 267 writes. Nexmark's 15 stateful queries did 1.06 times RocksDB's work for each core, where Flink's heap backend does 2.4.
But state is saved only at a checkpoint, so only a row's last version before one has to leave the worker.

All times here are from four cores of a busy machine, whose speed changed by a factor of two within minutes. So the sides of a Nexmark or payments comparison ran at the same time, on the same cores.
**Each is a single run. Distrust any ratio by 10%.** CPU is that of the TaskManager and the node, without the JIT compiler.

## The design

A cache on the heap stands above each partition. Its unit is a *slot*: one state's rows for one key and namespace.

| question | choice | why |
| --- | --- | --- |
| Objects or bytes? | Bytes. | A prototype with objects gave 1.30, but a job that changes an object after storing or reading it got other answers than on RocksDB, and the size of an object is unknown. Bytes gave 1.29. |
| When does a list's element get its number? | When it is flushed. | A list is flushed in order, so no number has to be reserved, and the stored bytes stay as they were. |
| How is a map scanned? | From the slot, once that is whole. A long one is flushed, and read from the partition. | Merging two ordered sources would be a second overlay. |
| Are async answers cached? | No, only what the partition knows at the call. | An answer may be out of date when it arrives. |
| Whose memory? | A quarter of `tidemark.memory`, and at most an eighth of the heap. | Flink has set no heap aside for it. |
| Who evicts? | Only a cache's own task. | A write from another thread would pass the open cursors of async maps. So a cache that has more than an equal share stops at 7/8 of the limit, and an idle one gives way at its checkpoints. |
| What does the barrier find? | At most about 30,000 rows, or 32 MiB. | The coldest are flushed early. In Nexmark the longest synchronous phase took 14 to 480 ms, and RocksDB's 30 to 1,190. |
| What if a flush fails? | The task fails. | Its rows are those of calls that have long returned. |

## What it gains

Times RocksDB's rate. "Far" has a relay that adds 1 ms to each round trip.

| pattern | before | now | far | ten times the size | state 8 times memory |
| --- | --- | --- | --- | --- | --- |
| a hot value | 0.3 to 0.7 | 2.1, 1.9 | 1.8 | 3.5 | **0.15** |
| a replaced list | 0.05 | **0.96, 0.97** | 1.18 | 1.29 | **0.36** |
| sliding windows, in 16 MiB | 0.19 | 2.9 | **0.93** | not run | |
| a value of 10 MB | fails | still over the limit | | | |

The hot value's node applies 20 rows, where it applied 30,000. The list's applies 56,000, where it applied 16 million. The list's usual run lasts one second, most of it before the JIT compiler has finished.
Both lose once their state outgrows 16 MiB of memory. The large values then wait for their tails, which only a flush to object storage empties. The lists, 4,000 of them with a row for each element, wait for reads and keep the node busy.

Nexmark, for each core, with 128 MiB in the client and 128 in the node against RocksDB's 256. All results but those of q12, which uses processing time, equal RocksDB's.

| q3 | q4 | q5 | q7 | q8 | q9 | q11 | q12 | q15 | q16 | q17 | q18 | q19 | q20 | q23 | mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1.09 | 1.92 | **0.92** | **0.77** | 1.03 | 1.74 | 2.53 | 1.14 | 1.52 | **0.88** | 1.59 | 1.14 | 1.04 | 1.56 | 1.59 | **1.29** |

The targets are a mean of 1.6 and a worst of 1. q18 gave 1.09 with the node far. The code before, in the same runs, gave 0.84 for q7 and 0.82 for q16. **So q7 has lost about 9%.**

The payments job, with state five times the client's memory, is level: 31.5 µs of CPU for a payment, against 31.7.

Each change by itself:

| change | gain |
| --- | --- |
| the cache | The hot value, and Nexmark. The replaced list rose only to 0.23. |
| A replaced list sends only what it has dropped and gained. | 0.23 to 0.96. Its 40,000 rows were over the limit for the barrier, so each flush had rewritten whole lists. |
| A cache shrinks to 2 MiB while its rows are used only briefly. | Garbage collection fell from 2.3 s to 0.9 in q7, from 2.6 to 1.0 in q20, and from 4.1 to 2.1 in q5, of about 30 s. The barrier's flush took half as long or less. Work for each core changed by +13%, +3%, +6%, and in q18 by −7%. |
| The prefetcher takes all namespaces that several keys have read lately. | The sliding windows made 2,900 requests, where they made 303,000. That run had the cache too. |
| The prefetcher skips repeated keys, and a settled depth is sampled less often. | In q16's profile, prefetch fell from 15% to 10%. |

## What it costs

A job whose writes are limited by its tails loses the room that the cache takes. Values of 160 KiB, 8 times the memory in all, ran 25% slower than before with the least memory, 16 MiB. With 64 MiB the cache shrinks, and they were level.

## Wrong guesses, and what lost

- **The payments job seemed 15 to 23% slower, three times in a row.** We blamed garbage collection, and then flushes that find the partition's cache cold. It was the JIT compiler: it took 28% of the TaskManagers' CPU in those short runs, and the new code keeps it busy for longer.
  After 90 s, a large cache, a small one and none cost 36.7, 36.2 and 36.3 µs a payment. A short benchmark on few cores will still show the loss.
- **[Bypassing the cache](alternatives/cache-bypass.patch)** while it saves under 40% of the partitions' work was built for that loss. It gained nothing there or in q19, and one large flush could turn q16's cache off. It may be what q7 lacks: that was not measured apart.
- **One timestamp for all of a flush** kept expired rows too long, and a test of retention caught it. Slots with a TTL are flushed in the order of their last writes.
- **Asking whether a map is empty at its first lookup** took 8% of q7. It is asked at the second.
- **A plain CRC as the hash** filled some buckets of Java's hash table, since it is linear. A multiplication mends that.

## What stands in the way

Shares of the TaskManager's CPU, from profiles:

| query | Tidemark's code | the largest parts |
| --- | --- | --- |
| q7 | 56% | Lookups of absent rows in the partition 15%, its writes 11%, scans of the join's other side 11%, and prefetch 5%. 31,000 lookups also waited for a node. |
| q16 | 58% | Lookups in the partition 12%, its writes 10%, and prefetch 10%. Its sets are larger than the cache. |
| q5 | 44% | The partition's writes 15%, and its reads 8%. Rows and timers outlive the cache. |
| q20 | 49% | The partition's writes 21%, of which 13% put rows into its cache that are never read. The node adds a quarter on top. |

So what is left is below this cache: the search of the partition's ordered spans, writes that could pass its cache, and a join's exact keys, which nothing prefetches.
In q3, q8 and q12 the source takes most of the time on any backend. Session windows and mini-batches still get no prefetch.

## How it is checked

`SyncModelTest` compares random calls with a model, spoils every object that it stores or reads, and loses what it writes after each checkpoint. It runs with a cache of 3.5 MiB, of 512 KiB, and of nothing.
`AsyncModelTest` and the comparison with RocksDB also run with those small caches. The tests caught each of six faults that were planted in the cache.

A test of prefetch failed once in a full run, since it never had to prefetch. Jobs that differ only in their memory share the largest, so it could inherit an earlier test's 100 MiB. Each test that needs little memory now has a client of its own, and those of prefetch check that they have missed.
