# How does a sync operator avoid a round trip for each miss?

**The problem.** Most Flink jobs use the sync state API, and many SQL operators have no other. Each miss blocked the task, and Flink has no API that shows the next records.

| option | against it |
| --- | --- |
| On a miss, fetch the same key's other states too. | It leaves a round trip for each cold record. |
| An operator that the job puts in front, which holds records back. | It changes the job, and SQL cannot use it. |
| Read all queued buffers of the input gate. | Other threads own them, and local and remote channels differ. |
| **Read the rest of the buffer that the task is working through.** | It takes reflection on private fields, so CI runs its test on each supported Flink. |

A buffer of 32 KiB has hundreds of records just when the job is busy. `Prefetcher` hands their keys to the core's prefetch, for each state that one record in 16 reads.

- It rests while no read needs a node, so state that fits the cache pays no second deserialization.
- It guesses that the next record reads the last one's namespace. That holds for plain state and tumbling windows. Where it does not, the reads are not counted, and nothing is fetched in vain.
- A lookup in a map counts only if it found an entry. Absent ids are the filter's work.

| | without | with |
| --- | --- | --- |
| `SyncPrefetchTest`: reads that waited for a request of their own, for 30,000 cold keys with three states | 88,578 | 2,844 |
| sync payments a second, 400 MiB of state and 300 of memory | 19,500 | 39,300 |
| the same for each core, node included | 11,600 | 19,600 |

The two payment runs were at the same time, at a load of 90 on 32 cores, and over loopback. A real network makes each miss dearer.

## Exact keys, sessions and mini-batches

**The problem.** A join without a unique key looks each row up before it adds it. The filter let one in a hundred pass, and all once the rows outgrew it. Sessions have namespaces that no other key shares.
A mini-batch reads nothing for thousands of records, which put the prefetcher to sleep.

| for | choice | instead of |
| --- | --- | --- |
| a map's exact key | Compare one lookup in 31 with its record's bytes, and keep by majority vote a rule that makes one of the other: the whole row, a field of SQL, or a slice. | Reflection on each of SQL's operators, which would not serve other jobs. Running the key's serializer at a guessed offset, which may allocate any length. |
| sessions | One range for all of a key's rows, which [now lie together](flink-family.md). | Reading the set of windows first, and their state in a second round trip. |
| mini-batches | A stretch without reads keeps the last choice, so rows are fetched as their records come. | Reading the bundle's private map. That would also serve a bundle that outgrows the cache. |
| timers | The earliest 256 of all key groups, and none while no read needs a node. | 128 of each key group. With 128 groups they were evicted before they fired, and 45,000 reads of 30,000 sessions waited. |

What the partition knows at the prefetch goes straight into the write-back cache, absent keys and empty collections too. So a filter is probed once for each read, and not twice.

Both builds ran at once on four cores of a very busy machine, once each. "Far" has a relay that adds 1 ms to a round trip. The new build had the new layout too.

| | before | after |
| --- | --- | --- |
| Nexmark's q7: reads that waited for a request of their own | 38,072 | 137 |
| a join of unique rows in 16 MiB, far: records a second in the last 20 s of 40 | 4,000 | **92,000** |
| an aggregate of two million keys with mini-batches of 50,000 in 48 MiB, far: records a second | 13,200 | **34,700** |
| the same: reads that waited, for 1,000 records | 68 | 10 |
| Nexmark's q16: events for each core | 31,000 | 38,000 |

q7's CPU did not fall by this: 42,600 events for each core before, and 41,900 after. We had expected the round trips to cost more.

**Wrong guesses.** A slice from the record's start fits every single record, so the search found it again and again, and never came to a slice from the end. It now begins with the next form.
And prefixes that the filter found empty had kept the prefetcher awake by accident. Without them it slept between two buffers, so it now rests only after 1,024 quiet records. In q20 that took 7,200 waits to 2,800.
