# The Kafka Streams client on every version, under broker faults

**The decision.** `scripts/kafka-matrix` runs the shipped jar on each version of Kafka, with brokers of that version. It is outside `scripts/test`,
which keeps the fault test on three brokers, and two short audits on one.

| cell | what it runs |
| --- | --- |
| `library` | `DslTest`, `JobTest` and `LocalStoresTest`, on one broker |
| `migration` | from RocksDB to Tidemark and back, by rolling restarts |
| `faults` | `FaultTest` on three brokers: one is killed, two are restarted, and one is frozen for 12 s |
| `audit` | [the audit](audit.md) for 120 s on three brokers. One at a time is killed, frozen or restarted, beside the faults of instances and of the store |
| `spring` | `SpringBootTest`, on the Kafka Streams that each Spring Boot brings |
