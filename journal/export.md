# How does a changelog get back the rows that only its store has?

**The problem.** RocksDB is filled from the changelog alone. The manual lets that be trimmed, and c591417b's `clone --never-on-rocksdb` never wrote a clone's first rows to it. A job that went back
[counted 1 for 101 records](bugs/trimmed-changelog-loses-rows-on-rocksdb.md).

| option | against it |
| --- | --- |
| `verify` first, and do not go back | We had that. It leaves no way back. |
| Clone the job | It gets a new name, and many jobs cannot be cloned. |
| The owner logs trimmed rows again | It undoes each trim. |
| A command writes RocksDB's files | They are lost with the next disk. |
| **A command logs the rows that have no record** | The job must stop if there are any. |

`tidemark export` finds them with the check of coverage, and writes them as `clone` does.

**An old row must not follow a newer record.** No command can fence a Streams job, and its group looks empty with `group.protocol=streams`. So a transaction commits only if its records have got the very next offsets after
those that were read. Otherwise it aborts.

**A key without a record may have had a delete** that log compaction has removed. So the store must be at the log's end, or have a recent checkpoint, as for an open. The export itself puts the store behind, and so saves one first.

**Records have their rows' times,** since those are part of the rows. If the topic's `retention.ms` would remove them again, the command refuses.

**A wrong guess.** We read the store as the check of coverage does, which sees only durable rows. The tests on imports passed. A real job had stopped with its last commit applied and not flushed, and the export failed.

**A second one.** An open excuses a trimmed last marker only if the log is empty. After an export it was not, and a job that stayed on Tidemark stopped. So exported records have a header.

Nothing was timed. It reads the store twice and the log once for each share of keys that fits in memory.
