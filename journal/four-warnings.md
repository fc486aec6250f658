# Do the manual's warnings hide wrong answers?

The manual of 30b3ca48 had four warnings that no known issue listed, two of them with two halves. We ran each, beside RocksDB where it has a counterpart.

| the warning | the run | verdict |
| --- | --- | --- |
| `TidemarkReader` may show expired windows. | It gave three windows where RocksDB gave one. | Wrong, and [fixed](bugs/reader-shows-expired-windows.md). |
| `enable.transactional.statestores` lifts the stop for unlogged stores. | After a crash, three records gave two. | Wrong, and [fixed](bugs/transactional-stores-lift-the-stop-for-unlogged-stores.md). |
| A Rust record within the timestamp bound expires other rows early. | With a retention of 600 s, a record 50 s ahead expired a row that was 550 s old, and kept one that was 1 ms younger. Kafka's window store on RocksDB did just the same. | It is what retention by stream time means. |
| An interactive query's iterator may show later writes. | A table of 3,000 rows had 1,500 rewritten while an iterator was open. On RocksDB with default settings it showed all 1,500 later values. Ours showed 1,468, and each key once and in order. | As on RocksDB with its record cache. |
| A killed node leaves unencrypted rows in its cache folder. | After a kill, no file and not the default folder had a right for the group or for others. | Only the node's user can read them, as while it runs. |
| A removed Flink operator's rows stay. | Once its checkpoint was discarded, an external reader was refused, and the operator came back empty. | They cost space, and reach no job or reader. Whoever has the bucket can read them, which on RocksDB ends with the checkpoint. |

The last four runs are tests: `one_within_the_bound_expires_only_what_is_a_retention_behind_it` with `onRocksDbARecordAheadOfTheClockExpiresWhatIsARetentionBehindIt`, `QueryIteratorTest`,
`each_node_of_a_machine_has_its_own_folder_and_finds_it_again_after_a_kill`, and `itsLastRowsReachNeitherAReaderNorTheOperatorIfThatComesBack`.

## What we weighed, and did not build

| change | against it |
| --- | --- |
| Date a Rust record no later than the worker's clock | The clock would decide state. The same input would give other rows on another worker, and a slow clock would do the harm that a fast source does now. |
| Keep old rows for a query's iterator, as for the task's own | Each write ahead of the iterator would wait for a read from a node, and a forgotten iterator would fill the task's memory. A query could then stall its job. Without a record cache RocksDB's iterator is a snapshot, so the manual lists that difference. |
| Unlink the cache's files while they are open | A node that is killed would come back cold. |
| Empty a removed operator's stores | A JobManager cannot tell that from an operator whose subtask is just starting, and a drop needs an administrator's token. |
