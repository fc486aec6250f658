# Do Flink's long audit, its SQL under faults and Java's logs hold?

known-58 and known-69 of the review of c591417b: one run had no verdict, and two promises had no test. None showed a bug.

| check | outcome |
| --- | --- |
| `scripts/flink-example audit --seed 12540` | It held through all 26 rounds and its last checks: 43,104 cards and 1,811,659 payments. |
| `scripts/flink-example sql --kills 3 --events 300000 --on rocksdb,tidemark,tidemark-sync` | All nine queries equal RocksDB, on both state APIs. Each job on Tidemark lost a node with its disk, all TaskManagers and the JobManager. `SqlComparisonTest` has one such query. |
| `SecretsInLogsTest`, for Flink and for Kafka Streams | No planted key, value or token was in a log or an error, as text, hex, base64 or numbers. The jobs met oversized rows, wrong tokens and a frozen node. Both tests fail if the client logs its token. |

The kills come while the input is slowed, so early in each job, when it has little state.
