# Flink's longest keys

**The problem.** [Families](flink-family.md) made the key of a value or a map's entry 2 bytes longer, and a timer's 1. A list's stayed as long as it was.
So a checkpoint of 30b3ca48 with a key at the limit of 16 KiB did not restore, though stored data must open in every later release.

| option | verdict |
| --- | --- |
| Let a family's keys have 4 bytes more | The least logic. But the limit is in the protocol, both clients, the blocks and the row cache, and a store that is no family would need the old one for as long as earlier nodes may read it. |
| Leave out a map's mark where the key is long | It helps neither values nor timers, and a row's length cannot tell whether it has a mark. |
| A row of its own that names a hashed key | Someone would have to delete it with the map's last entry. |
| **Hash what is too long, and keep the whole key in each row's value** | Chosen. Maps' long entry keys were stored so already, and `LongKeys` replaces that class. Any length then works, as on RocksDB. |

A hashed prefix begins with `00 02 03`, which escaping never makes. So no job can choose a short key that equals one.
Lists keep the limit: their keys did not grow, and their chunks are made below the place that knows the whole key.

**How it is checked.** `30b3ca48-longest-keys.tar.gz` was written by that release's jar and nodes, which refused one byte more for each of its five kinds of key.
`ReleasedStateTest` restores its checkpoint and its savepoint beside RocksDB, and goes on writing. `LongKeysTest` takes keys of up to 116,000 bytes through a restart, a copy and RocksDB. Both use sync state.

## The State Processor API

It had no test, and the first one found three faults. Reading a canonical savepoint through another backend was right.

| fault | cause |
| --- | --- |
| No savepoint could be read or written through this backend. Flink's writer then hangs. | [The file of tails](tails-in-a-file.md) asked for `getTmpDirectories()`, which that API's environment refuses. No release has this. |
| With a parallelism above 1, the subtasks refused each other the job's name, with the message "This method should never be called". | The API makes up a job's id for each subtask, and has no JobManager to keep a refusal. |
| Once those were mended, the writer left an empty savepoint, and its job succeeded. | Flink opens two backends for each of its subtasks. The unused one fenced the other, and Flink swallowed the error. Such a subtask now gets the heap's backend, since the savepoint is canonical anyway. With RocksDB in its place the writer hung, perhaps for want of managed memory. |

Its writer calls the runtime's internals, so 2.3.0's does not run on 2.3.1, and we could not get 2.3.1's. That case runs on 2.2.1. None runs on 1.20.
