# How do Flink's states become rows?

**The problem.** Both state APIs must share one layout, which must convert to Flink's canonical one and back, and suit the caches and filters. `RowKeys` has it.
This is the first layout. [The present one](flink-family.md) puts the state after the key, and has lists in chunks.

- **A state's id is a hash of its name.** Subtasks register states lazily and in any order, and a scale-in joins their shards. Numbers would need a table for each shard. A collision, one in 4 billion for a pair, is refused.
- **Only `00 01` and `00 02` are escaped.** Writing each `00` as `00 ff` nearly doubles a small `long`, and Flink needs no order among keys. A value's key is not closed, so that it is cached and filtered as a single key.
- **A list has a row for each element,** named by its write's offset, so an append reads nothing. A copy to another partition must number them anew, or later appends would land in the middle.
- **A subtask may have several schemas of one state,** if only some subtasks had migrated it before a scale-in. Each is kept with its key groups until the state is registered. A canonical savepoint cannot say that, and is refused meanwhile.

## Async states do not use Flink's helpers everywhere

A random comparison with a model, and Flink 2.3's source, showed these:

| Flink's helper | what it does | here |
| --- | --- | --- |
| The reducing and aggregating states' `asyncAdd` | A read with a chained write, which goes to whatever namespace is current by then. The model test failed on it. | One operation. |
| The TTL wrapper of a reducing state | `asyncAdd` replaces the value. | TTL is applied as rows are encoded and decoded. |
| That of a map | `isEmpty` is inverted, and `asyncIsEmpty` counts expired entries. | The same. |
| The TTL serializer | It is another class than the sync API's, so neither restores the other. | The sync API's, for both. |

Clearing a list needs a read, so a later append of the same record could overtake it. Each record and state therefore has a `Lane`, a fair readers-writer lock.
Everything runs on the task's thread, so there are no real locks, and no user's serializer runs on the client's threads.
