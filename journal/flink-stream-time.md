# What moves the stream time of a Flink state with a TTL?

**The problem.** Nodes drop a row once stream time has risen by the TTL since its write. Each write carried the wall clock, so one wrong reading emptied a store, and so did a migration after a downtime.
Reads hide expired rows anyway. So stream time may lag, but between any two writes it must rise by no more than the time that has passed.

| option | against it |
| --- | --- |
| Bound the wall clock by the nodes' clock. | It trusts a second wall clock, and a downtime still expires rows during their migration. |
| Follow the wall clock at a limited rate. | While it catches up, rows expire early. |
| A monotonic clock, capped by the wall clock's total progress. We built this first. | It caught up after a step of the wall clock. `AsyncModelTest` then lacked rows that Flink held to be alive, in 2 of 2 cases with a TTL. |
| **At each write, the smaller step of the two clocks** | Downtime does not count, so space is freed later. |

Each shard goes on from its own stream time, so a checkpoint needs no new field, and old ones work. The clock starts only once a state is registered and migrated. Restores and migrations write with time 0, which moves nothing.
