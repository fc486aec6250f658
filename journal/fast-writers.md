# Fast writers on small nodes

**Decision.** When memory is short, a fast writer's segments [spill to the disk cache](../docs/internals/caches.md#spills), and become one flush
of the usual size. A job has as many uploads under way as the node has memory for. That raises a small node's intake about fivefold,
and does not remove the bound: an SST is still in memory for as long as its PUT takes.

## The problem

[Of a hundred random workloads](shapes.md#a-hundred-draws), 23 fell behind. We suspected memory and storage's latency. The nodes' logs in
`large-overwrites` (100 MB a second for each node, with a budget of about 50 MB) showed Little's law three times over:

| what was bounded | to | for how long each | so at most |
| --- | --- | --- | --- |
| unflushed segments | 19 MB, flushed when 70% was waiting | 0.4 s: the slowest of its PUTs, and then the manifest's | one flush of 7.5 MB at a time, or 20 MB a second |
| the buffers of flushes | 6 MB, all of which one flush took | the same | the same |
| a compaction's uploads | three, of 1 MB | 0.15 s | 20 MB a second: 100 MB took 4.5 to 5.2 s |

During the preload, when storage has no latency, the same flushes took 12 to 40 ms. A segment in parts was worse: each 4 MB of it waited for a PUT.

## Options

| option | |
| --- | --- |
| flush earlier, so that more memory is in flight | Not built. At best 19 MB in 0.4 s, in runs of 2 MB, each of which costs a manifest and more compaction. |
| free a batch once its SST is uploaded | Not built. It saves only the manifest's third of the time. |
| **spill to the disk cache** | Chosen. Memory turns over in milliseconds, and the size of a flush no longer depends on it. The owner's tail makes it safe. It costs one more pass over the rows. |
| **uploads bounded by memory, not by count** | Chosen. An SST gets a grant of its own, and the job's buffers go as soon as its last SST is built. A compaction stops at eight, which is what its standby downloads at once. |
| upload from the disk, so that a PUT holds no memory | Not built. `object_store` takes a body only from memory, and bytes from the cache would have to be checked first. It is what would remove the bound. |

## Results

Single runs, on a machine with a load of 50 to 150, so only the rates mean anything. Before, a node had a budget of about 50 MB and its resident size was
not held to that. After, it has [128 MiB resident](memory-bound.md), which in `large-overwrites` leaves its trees 20 to 40 MB. Draws are `--seed 20270105 --only N --rate R --cache-on-tmpfs`, both builds at once.
The rates are ours, and not half of RocksDB's highest.

| workload | records a second | share of the rate held before | after |
| --- | --- | --- | --- |
| `large-overwrites`, on tmpfs | 800 | | all |
| the same, on a disk that builds were using too | 800 | 47%, a task collapsed | **65%** in one run, and all in another |
| draw 0 | 125,000 | 84%, a task collapsed | all |
| draw 8 | 200 | 83%, a task collapsed | all |
| draw 5 | 120,000 | a task collapsed; a flush took 5.8 s | all |
| draw 16 | 300,000 | 45% | **93%** |

No run met the read p99 of 10 ms, on that machine. A node takes about 11 ms of CPU for each MB in `large-overwrites`, before and after. Over a tenth of it is now
the allocator returning pages, since the node is always at its limit. Without a disk cache only the uploads are faster, and that is not measured.

## What failed, and wrong guesses

- **Separate grants for the uploads of flushes and of compactions.** Flushes took all that was spare, compactions ran one at a time, and trees reached their cap. They share one queue now.
- **Calling any partition fast just after its flush.** In `peak` on a node that was short of memory, three quarters of all rows spilled.

## The bound on an open transaction

Draw 89 writes 90 MB a second and commits every 30 s. The task must keep those rows to read them, and cannot commit by itself, since only the job knows its input position.
So the job has to commit by size too, as Kafka Streams' KIP-892 proposes. [The sizing guide](../docs/reference/rust-client.md#large-transactions) says so. The client reports the open
transaction's size, and refuses a write beyond 2 GiB. Blocking that write could never end, and spilling would give a worker a disk. The limit is high since a job that
meets it fails, where it might have had the memory.
