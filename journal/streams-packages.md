# The Streams client's packages

**The problem.** `dev.tidemark.streams` was 92 classes in one folder, and 37 of them formed one dependency cycle. `SegmentFeeder` had 961 lines, 38 fields and four jobs.
`ThreadContext` had 533 lines, and called each feature by name from each wrapper. Seven classes opened Kafka's private members. A change to prefetch could not be read without the commit protocol.

## What was done

Each step is a commit that changes no behaviour.

| step | what it gains by itself |
| --- | --- |
| The wrappers emit events to `ThreadListener`s | `ThreadContext` has 140 lines. Each guarantee is one class, where tests of `transactional` were spread over the wrappers. The thread knows nothing of prefetch. |
| `SegmentFeeder` is a committer, a replay, a gap check and a zombie repair | The largest has 244 lines. With `JobSettings` and `ChangelogAccess`, no class below the thread reaches up to it. |
| Reflection is gathered | A new version of Kafka is checked against one package. |
| The move into 13 packages | `LayersTest` holds the direction. The largest cycle has 4 classes, and each cycle is within one package. |

## Options

- **A package `api`.** Jobs name these classes in their properties, so they stay in `dev.tidemark.streams`, which is the top row. `TidemarkConfig` and `PrefetchKeys` were also used from below.
  To list them as a row of their own would have left a cycle between packages, so the lower ones get a plain `JobSettings` and a function instead.
- **Prefetch below the thread,** behind an interface for a store. That needed a copy of half of `StoreOwnership`. As a listener above the thread it needs none.
- **The feeder's parts as state machines that return actions,** with no I/O. That would let the simulation run them, but it changes when Kafka is asked and under which lock. It was not tried:
  the parts still share one lock, and the committer and the repair still call Kafka under it.

## The price

Many members are now `public` only because another package uses them. The package's own documentation says that a job may name none of those.

A record passes through four listeners at each processor, write and send. `scripts/kafka-example throughput --only tidemark --sessions no` ran on both builds at once, at a load of 120:

| build | thousands of events a second | µs of the instance's CPU for each |
| --- | --- | --- |
| before | 21.8, 25.6, 41.4 | 56.4, 61.2, 58.6 |
| after | 21.2, 25.3, 40.2 | 57.8, 59.3, 64.7 |

The rate is 1 to 3% lower in each pair. That machine cannot tell so little from noise, and it was not measured on a quiet one.
