# The first design

This design was made by the project's founder before the first commit. The figures in the first three sections
are the founder's. They are arithmetic and small models, not measurements, and the programs are not in this
repository.

## The problem

The user in mind is Tallyfold, a made-up payments firm: 600 tasks on 150 workers, 20 TB of state, and 1.5
million updates a second at peak. Each task has 33 GB on its worker's disk, so every lost or added worker
means a long restore.

Moving the state to object storage ends that. But a request there takes 20 ms or more and costs money, and the
job wants 99% of its reads within 10 ms. Three failures were foreseen that show only at scale, and each became
a scenario of the benchmark:

| the failure | the scenario | what came of it |
| --- | --- | --- |
| A task's old owner wakes after 30 s, and writes over its successor. | `rebalance` | [failover](failover.md) |
| Compactions fall behind, and a read has to look into dozens of runs. | `compaction-debt` | [compaction-debt](compaction-debt.md) |
| A node takes over with empty caches, and object storage gets 50,000 GETs a second. | `cold-cache` | [cold-cache](cold-cache.md) |

## What makes a write safe

The job already commits every update to a transactional changelog. So the store needs no write-ahead log, and
can flush seldom. That matters, since a flush is two PUTs, one for a file and one for the manifest:

| 1,800 trees are flushed | PUTs a second | dollars a month |
| --- | --- | --- |
| at each commit, every 100 ms | 36,000 | 467,000 |
| every second | 3,600 | 47,000 |
| **at 16 MB or 60 s (chosen)** | 60 | 780 |

If a node dies, somebody must still have what it had not flushed. **The task keeps it**, in its tail, and
sends it again. That choice brought three things:

- Nodes never read the log, and acknowledge a write without waiting for storage.
- A task can lay its tail over an older answer. So any copy that has reached the start of the tail can serve
  it, with no lease, and reads go to the standby the moment that a primary is silent.
- The tail has a bound. When storage is down it fills and the task waits, which is all the back-pressure that
  is needed.

The price is memory in the workers, and [a client that does real work](tail.md).

Nodes agree on who holds what through conditional writes to the bucket, so there is no consensus service to
run: see [slots-and-leases](slots-and-leases.md). The whole came to
[seven rules](../docs/internals/protocol.md#the-seven-rules). A model went through every interleaving of two tasks and
two nodes, 82,354 states. It broke no promise, and without any one rule it broke one.

## What makes a read fast

- **Filters.** Nearly every read for deduplication is of an absent key. With 8 runs, the usual Bloom filters
  of 10 bits would send 6.6% of those to storage, and Bloom filters of 16 bits 0.37%. Binary fuse filters of
  16 bits send 0.012%, for 225 GB in the whole cluster against 125 and 200. They were chosen, with a budget of
  3 bytes a row for filters and indexes together.
- **A cap on runs.** As a tree grows to 33 GB, compacting runs of like size lets it reach 16 to 24 runs. A
  binomial schedule never passes 8, and writes each row 5.8 times against 3.7 to 5.0. It was chosen, with a
  hard cap of 12: falling behind may slow writers, but not readers.
- **Three caches.** Under Zipf 0.99, a cache that holds half of all keys still misses 5% of reads. So memory
  alone cannot keep the p99, and nodes have a disk cache below their memory, and tasks a cache above it.

[own-engine](own-engine.md) says why these are not an existing engine's.

## What became of it

The shape stands. These parts did not:

- The model had no drops, late requests or second log. Those led to [five changes](protocol.md), and
  [the simulation](simulation.md) has taken the model's place.
- "8 runs" and "each row written at most 8 times" cannot both hold with small flushes. A large tree now has
  [up to 10](compaction-policy.md#a-test-that-was-changed).
- Tiering was taken to mean many runs. With a rule against too many, it is
  [a close second](compaction-policy.md#the-other-side-tiering-over-a-levelled-last-run).
- The planner was to be elected by a lease of its own. It is simply
  [the most senior node](slots-and-leases.md#the-planner).
- $780 a month counted only flushes. With compactions, hot sets and leases, [the estimate](../docs/sizing.md) is
  $2,300.
