# How does `clone` know how far it has come?

**The problem.** It inferred that from marks, offsets and the stores' last restore. The review of c591417b showed three clones that were "ready" and wrong, and two that could not be finished.

| option | against it |
| --- | --- |
| A token in the clone's offsets | It expires, and Streams needs that metadata. |
| A position that says "being cloned" | It guards only Rust. |
| A new field in the manifest | Older nodes would drop it, and open the store. |
| **Make each partition first, under a changelog id that names the snapshot** | One more manifest write for each. |

Every node refuses an open that names another changelog, so that guard needs no format. The restore to `origin` replaces the id, in the write that makes the partition ready.

The order is: check, reserve, fence, check again, positions, changelogs with marks, rows, stores. So marks show that the positions were set in time. Where there are none, or
a position is lacking, the command sets positions only if nothing shows that the job has run. That is needed since a task without a store opens nothing.

**Opens fail, and do not wait.** A Streams consumer takes its positions when it gets its partitions. A task that waited for its store would then start from those of before the clone.

## A clone without rows is gone

`--never-on-rocksdb` left a Streams clone's first rows out of its changelogs. RocksDB then started without them, and so did an empty store once a trim had removed the mark.

| option | against it |
| --- | --- |
| A record or an offset's metadata on which stock Streams fails | It only logs metadata that it cannot parse, and we know of no such record for a key-value store. |
| A changelog with one partition too many | Streams would refuse it on Tidemark too. |
| A command that logs the rows later | Nothing stops a switch or a trim before it. |
| **Remove the flag** | Every rollback writes its state to Kafka: [six hours a terabyte](backups-and-clones.md). |

A clone that an earlier release has begun without rows is still finished or mended as such.
