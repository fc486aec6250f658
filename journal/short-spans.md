# How does a processor's `fetchAll` of one minute avoid the whole store?

**The problem.** Rows are stored by key, so the client fetched all times and dropped the others. Twenty reads of one minute, in a store of 1,000 minutes and 1,000 keys, had the node send 2.7 GB.

**The decision.** Such a read uses [the index by time](kafka-time-index.md), once a scan has shown that it pays: the scan has dropped 10,000 rows, and eight for each that it kept. The read takes all its rows at once, and sorts them by key.
So it gives exactly what the scan gave, and the layers above it are unchanged.

| option | against it |
| --- | --- |
| Treat it as an emission | Those come in the order of time, and may show later writes. A processor's iterator must do neither. |
| Index every window store | Each write costs a second row, and most stores are never read by time. |
| Let the node filter by time | It saves the network, but the node still reads the whole store. It would help other readers, which still scan. |
| **The index, after one wasteful scan** | The windows from before the index still need scans. A span over a 64th of the heap does too. |

## Measured

One run of each build at once, on four busy cores. The reads start when the store is full, which is the worst case: the first two scan it.

| | the 20 reads, s | RocksDB's, s | the node sent, MB | rows applied |
| --- | --- | --- | --- | --- |
| before | 21.4 | 8.1 | 2,665 | 1,000,001 |
| after | 6.1 | 10.6 | 269 | 1,015,491 |

What the index costs a job's writes was not timed.
