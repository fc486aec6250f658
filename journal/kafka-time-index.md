# How does a task that emits on close move in seconds?

**The problem.** Rows are stored by key, and an emission asks for them by time. [An index in memory](kafka-expiry.md) was filled by a scan of the whole store after each open,
while the thread took no input. At 33 GB that takes minutes.

**The decision.** The owner writes a second, empty row for each record, whose key begins with the time. It is in the same partition and the same segment,
so it commits, moves, expires and is backed up with its row. An emission reads a range of those entries, and looks their rows up.

## Options

Only the last was built.

| option | against it |
| --- | --- |
| Order the rows by time, as RocksDB's store for this does | Sessions and sliding windows read by key for each record. Every stored row, and `import`, `verify` and readers, would change. |
| Let nodes skip files by their times | Compaction mixes the times of a whole retention. |
| A second partition without a log | Two partitions must agree after each crash, and it needs format 2. |
| Nodes derive the entries | An import would get them too. But settings are fixed when a store is made, and the owner needs the entries in its tail anyway. |
| Entries that copy the value | An emission would need no lookups. But tails, flushes and storage double, and a stale copy is a wrong answer. |
| **Entries with the key alone** | A lookup for each emitted row. A stale entry costs only that. |

## The rows

An escaped key never starts with `00 00`, so that space was free.

| row | key | value |
| --- | --- | --- |
| an entry | `00 00 01`, the window's start or the session's end and start, then the row's key with -1 for its time | none |
| the coverage | `00 00` and 16 bytes `ff` | the changelog's id, an offset, and a time |

- **`00 00 01` is an escaped prefix with a time behind it,** so nodes skip files as they do for one key's windows.
- **The -1 is for 0.1.0.** Its client scans all keys and takes rows by the time at their end. In a rolling upgrade it would otherwise emit entries as windows.
- **Each segment ends with the coverage:** up to this offset, every row from this time on has an entry. If an open finds later records, a writer without an index has been there.
  The index then begins again above the store's stream time. Epochs could not tell that, since an owner may open and write nothing.
- **Other stores write nothing.** One whose supplier the job has named starts its index at its first read by time, and pays one get at each open to find that out.

## Rows without entries

`import`, `rebuild`, `clone` and 0.1.0 leave such rows, and so does a key within 19 bytes of the limit. They are found by the old scan, until their windows have closed.

I meant to add their entries once, and delete the scan. But a segment needs offsets: entries could only go with the job's own commits, and the job cannot commit before it has emitted.
Records of our own in the changelog would give offsets, but a zombie's are not fenced without input.

**A wrong guess:** that nodes need no change. They refused a segment with more records than offsets. They now take three for each.

## Measured

`scripts/kafka-example move --job JOB --megabytes N --runs 2 tidemark.memory.bytes=134217728`, with debug builds of the nodes, at a load of 50 to 65 on 32 cores.
Four tasks move to a new JVM. The time is from their assignment until 1,000 events are committed, with what those close.

| job, MB of events | seconds before | after | requests before | after |
| --- | --- | --- | --- | --- |
| `sessions-on-close`, 100 | 6.4, 6.2 | 3.7, 4.0 | 154, 145 | 19, 23 |
| `sessions-on-close`, 1,000 | 13.0, 11.9 | 5.2, 4.4 | 1,320, 1,295 | 34, 17 |
| `sliding-on-close`, 100 | 8.3, 8.5 | 7.1, 4.6 | 171, 150 | 48, 22 |

**An emission's lookups** were two thirds of its time. They drained at each page of the index, with four requests under way. They now go on across pages, with up to 16 small requests.
`windows-on-close` then did 8,200 events a second against 7,200, in one run of both builds at once, at a load of 80 to 150. What the entries cost a job that never moves was not timed.

## Checked against 0.1.0

By hand, the three jobs that emit on close each ran on six instances in turn: 0.1.0, this build, 0.1.0 again, and this build three times.
Their 6,688, 2,974 and 10,932 results equalled those of RocksDB with the same restarts, in the same order.
