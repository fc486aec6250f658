# A Flink operator as one family, with lists in chunks and large values in pieces

The ratios to RocksDB here are of earlier builds. [Another entry](clients-against-rocksdb.md) has the current ones.

**The problem.** A row's key began with its state, so a record that touched three states read three places on a node's disk. Each state with a TTL had a store of its own,
which every checkpoint paid for. A list had a row for each element. A large value was sent whole for any change, and one of over 8 MiB ended the job.
All four are matters of stored bytes, so they changed at once. `RowKeys`, `Elements` and `LargeValues` have the layout.

All figures are from four cores of a busy 32-core machine, with storage at 20 to 200 ms. **Each is a single run. Trust counts, and distrust any ratio of times by 20%.**

## The design

| question | choice | why |
| --- | --- | --- |
| What is a member? | A state. Its id is the tag. | The first design had a tag for each length of TTL. But a canonical restore does not know a TTL, and a change of one would have moved rows. |
| When does a state's retention begin? | When the job registers it. The next segment tells the node. | States are registered lazily, with reads in flight. The second open that a new TTL used to need is gone. |
| Do maps share their key's prefix? | No. They have one of their own, right behind it. | Filters know only prefixes. With one prefix, a join could not tell that its other side is empty once its own side had a row. This was reasoned, and not measured. |
| Where are timers and pieces? | In the same partition, behind all key groups. | A scan of states passes neither, and a checkpoint still has one snapshot for each shard. |
| Which stream time? | One for each shard, moved by any state with a TTL. | A state that is not registered has no retention, so the others cannot expire it. |
| How large is a chunk? | Up to 4 KiB. A flush of appends is a new chunk, and a replacement joins small ones at the end. | An append still reads nothing. |
| What is cut? | A value of over 64 KiB, and an element or entry of over 4 MiB. | A cut row costs a second round trip, which a scan would pay for each. |
| Which pieces are sent? | Those that differ, found by comparing each write with the cached value. With a TTL, all. | A hash could collide. An unchanged piece would expire before its head. |
| Who deletes the pieces of a value that is overwritten unread? | The flush. It looks the heads up in a batch, but only in states that have had pieces, which the checkpoint lists. | An index of all large values would grow with the state. |
| How does a savepoint read? | One scan of each key group. Its states take turns in the file. | The format names the state at each change, so nothing need be sorted. |
| Old checkpoints? | They are copied into the same store, which is opened empty. The stores of TTLs are emptied then. | Their snapshots stay, so the old jar can still go back to them. |

A family's owner samples its empty answers for each member. Otherwise a set of ids beside a profile would never have reached the three quarters that load a filter.

## What it gains

An aggregate with two distinct counts and a TTL, so three states, for 400,000 random keys and with 32 MiB in the client. Both builds ran at once, and the new one had [the new prefetch](flink-prefetch.md) too.

| | before | after |
| --- | --- | --- |
| a node's disk reads, for each record | 2.18 | **1.00** |
| PUTs, for 1,000 records | 2.8 | 1.5 |
| records for each core | 17,700 | 21,900 |

Times RocksDB's rate, with RocksDB's output in each run. The sides ran in turn, beside one other such job. "Far" has a relay that adds 1 ms to each round trip.

| pattern | before | now | far | ten times the records |
| --- | --- | --- | --- | --- |
| a replaced list | 0.96 | 1.45, 1.42, 1.25, and 0.94 in an earlier build | 1.6 | 1.5 |
| a hot value | 2.0 | 2.0, 1.9, 2.0 | 2.1 | |
| a value of 10 MB | failed | 1.6, **0.95**, 1.9 | 1.5 | 2.3 |
| sliding windows in 16 MiB | as now, in a run of both at once | 1.1 | **0.94** | |
| 800 values of 160 KiB in 16 MiB | 0.21 | 1.13, 1.15, 1.20 | **0.48** | |
| 4,000 replaced lists in 16 MiB | 0.38 | **0.69, 0.74** | | |

The first and the third last about a second. The last two rows include [tails in a file](tails-in-a-file.md). Without that they were 0.77 and 0.58, so the layout alone gave 3.7 and 1.5 times, and the file 1.5 and 1.2.

The payments job had 400 MiB of state and 256 of memory. On sync state, with the builds in turn, it did 58,500 and 57,400 payments a second, against 51,200 and 52,800 before. For each core that is 23,200 against 20,700.
With both builds on the same four cores at once, it was level for each core: 15,400 against 15,600, and 20,100 against 19,700 on async state. But **its rate was then 19% and 7% lower**, so it waits more when its node is short of CPU.
We suspect that its new ids are now looked up at the node, and did not check that.

## What it costs

- Listing one state's keys, or migrating it, reads all of the operator's states.
- A key is 2 to 4 bytes longer. One that was that close to the limit of 16 KiB could not be restored, until [long keys](flink-long-keys.md).
- The owner's filter of keys has all members' rows, where a state with a TTL had its own.
- A trimmed list that is flushed after each record sends a chunk or two, where it sent two small rows.

## What stands in the way

A large value that is not cached waits for one round trip of its own, which halves the rate 1 ms away. [Prefetching its pieces](alternatives/prefetch-pieces.patch) took a third of those requests away, and gained nothing:
273 records a second against 268 far, and 345 against 396 near. With 16 MiB, a prefetch has room for only two such values.

The last cost above is why 4,000 trimmed lists in 16 MiB still lose. A million records sent 1.5 GB, whose tails left the cache no room. The newest chunk could instead say how many of the list's first elements are gone,
and the list could be rewritten once in sixteen flushes. Every reader of a long list would then need its last chunk first.
[Smaller chunks for trimmed lists](alternatives/small-chunks.patch) need no new layout, and would send a third of the bytes for 200 numbers (calculated). That patch has not been compiled, tested or timed.

## How it is checked

`ReleasedStateTest` restores what c591417b and 30b3ca48 have saved. `LargeValuesTest` compares values around the pieces' ends with a model, through blind writes, copies and savepoints, and then counts the rows that are left.
The core's `FamilyTest` does so for members with three retentions. The comparison with RocksDB has gained sessions, a trimmed list, values in pieces, a distinct count and a join without a key, on Flink 2.3 and 1.20.
