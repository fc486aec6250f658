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
