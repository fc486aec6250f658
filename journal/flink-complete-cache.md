# Why a family's cache has no tree of all its rows

The ratios to RocksDB here are of earlier builds. [Another entry](clients-against-rocksdb.md) has the current ones.

**The problem.** A partition that begins empty is wholly known, as one ordered span that every write goes into. Evictions cut it into thousands, and the small ones stay for good.
Each lookup and write of a Flink job then searched that tree. It was 6 to 7% of q7's TaskManager, and rows that no one read again were copied into it.

| option | against it |
| --- | --- |
| Begin with no knowledge, as after a restore. | A job whose state fits its memory would ask a node for each row once. |
| Drop the tree at the first eviction. | That empties the cache at once. |
| **Take every write into the hash tables until the first eviction.** What they lack until then does not exist. | Keys that rise with time lose the last span, which knew all later ones. |

After that, a value is still taken in when it is written. A list or a map is cached once a node has been asked for it. A member that mostly finds nothing asks its filter before the cache.

## What it gains

Nexmark, in thousand events for each core: the TaskManager and the node, without the JIT compiler. Each is one run of 4 million events, or 2 for q16, on four cores of a busy machine, beside one other job and under a profiler.
The same build varied by a quarter between runs, so only the trend counts.

| | q5 | q7 | q16 | q20 |
| --- | --- | --- | --- | --- |
| with the write-back cache | 107, 107 | 41, 43 | 31, 31 | 59 |
| with [the family](flink-family.md) and [exact keys](flink-prefetch.md) | 136 | 42 | 38 | |
| and this cache, and tails in a file | 115 | 50 | 44 | 66 |
| and the filter first, no sorting of a flush by key, and no timers announced at rest | 103 | 60 | 53 | 70 |
| RocksDB | 138, 136, 101 | 70, 70, 68 | 46, 46, 52 | 49, 44, 48 |

The last of our rows came after a warm-up job, and the others did not.

All stateful queries, as times RocksDB's work for each core. Tidemark had 128 MiB in the client and 128 in the node, and RocksDB 256. Each row is a round, in which both sides ran at once.
The first had a prefetcher that rested sooner, and lacks q23. All results equal RocksDB's, but for q12, which uses processing time.

| q3 | q4 | q5 | q7 | q8 | q9 | q11 | q12 | q15 | q16 | q17 | q18 | q19 | q20 | q23 | mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.97 | 1.41 | 1.02 | **0.89** | 0.97 | 1.53 | 2.56 | 0.98 | 1.25 | 1.03 | 1.37 | 1.08 | 1.21 | 1.46 | | **1.22** |
| **0.81** | 1.69 | 0.98 | 0.88 | 0.99 | 1.64 | 2.33 | 1.04 | 1.32 | 0.99 | 1.37 | 1.24 | 0.97 | 1.41 | 1.45 | **1.22** |
| 1.09 | 1.64 | 0.97 | **0.83** | 1.12 | 1.58 | 2.38 | 1.00 | 1.38 | 0.94 | 1.34 | 1.29 | 1.08 | 1.41 | 1.51 | **1.26** |

The targets are a mean of 1.6 and a worst of 1. [The write-back cache's entry](flink-write-back.md) has 1.29 for the build before, from runs that were set up anew and do not compare with these.
Here that build gave 1.05, 0.78, 0.59, 1.07, 0.66, 0.95, 1.08 and 1.20 for q3, q5, q7, q15, q16, q18, q19 and q20, without a warm-up job. That is a mean of 0.90, where these eight now have 1.10, 1.06 and 1.11. Some of that gain may be the warm-up.

## What it costs

In q20 each new auction is now fetched once, where the last span knew it. With the node 1 ms away its tasks waited 20 s in all, where they had waited 4, and its rate was 5% lower. Its work for each core was the same.
Taking a collection in when the filter says that it is new, for members whose scans find rows, would mend that.

## What stands in the way

**The mean.** In q3, q8 and q12 the source takes most of the time on any backend, so they stay near 1. To reach 1.6, the other twelve would need 1.8.

**q7.** In samples of 10 ms, before the last row above:

| | source | the backend's Java frames, with RocksDB's native calls | the collector, and RocksDB's own threads | the JVM's stubs | node |
| --- | --- | --- | --- | --- | --- |
| Tidemark | 1,350 | 3,800 | 500 | 580 | 1,400 |
| RocksDB | 1,100 | 2,900 | 900 | 270 | |

No function of ours has over a tenth of that. Most is waiting for memory, in a dozen probes of hash tables and filters for each record, which a batch could overlap. The node flushed 419 MB in 121 runs, and compacted 879.
With 128 MiB the client asks for a flush at 32, even though its tails could now wait in the file.
