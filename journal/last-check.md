# The last check

Someone who wrote none of the store, and did not read its code, listed anew what the design, the README and `docs/`
promise. Then they recorded what clients sent and got back while things failed, and checked that against the list.
*Chaos* is [the record of Rust clients](chaos.md), and *the audit* [that of a Kafka Streams job](audit.md).
A check in bold is new.

## The promises that a recorded run checks

| promise | chaos | the audit |
| --- | --- | --- |
| A committed update is never lost, even with every node and its disk. | Each commit is in the log. All rows are read back after a wipe. | the same, and each input counts once |
| The store is an exact prefix of the log: no aborted record, no gap. | each outside read and each segment | each outside read |
| A segment at another offset is refused, and one in parts applies whole. | forged segments; values of 300 KB | |
| A task reads its own writes, by every kind of read, cached or prefetched. | each read; **batches of 512 to 6,000** | each read |
| A reader gets the offset that it names, or waits. A scan is at one offset. | each outside read; **large ones too** | each page |
| A superseded owner, a late open and a late import are refused. | traps and forgeries | only by their effect |
| A holder that has lost its lease accepts nothing, and deletes nothing live. | holders that wake in a merge, in a delete, or with their owner | only by its effect |
| Slow or absent storage delays writes, and drops none. | all checks, through eight faults of storage | the same, through three |
| Durable offsets never fall. Epochs never start over, even after a drop. | each report of one | durable offsets |
| Rows expire by stream time, whatever the wall clocks say. | each read, while clocks jump | windows and sessions |
| An old, damaged, full or empty cache disk changes no answer. | all four | old and empty |
| A task can move to any worker. Nothing sticks once faults end. | moves; the five steps of recovery | moves; recovery |
| An idle owner sends its tail to a new holder. | yes | yes |
| A dormant task is right when it is next used. | **left behind by a move or a death, then read, moved or resumed** | |
| A drain ends, and exits with 0. | **each drain** | that it ends |
| No tree has over 12 runs. | **each description** | |
| Dead files are deleted, and live ones pass their checksums. | after the faults | |
| TLS and tokens change no answer. A token is replaced unnoticed, and then stops working. | `--secure`; **replaced while nodes fail** | |
| No key appears in a log. | all logs | |
| Only what the producer committed leaves. A failed commit costs no thread. | lost commits and answers | four failures; **commits sent after their timeout** |
| An import is an exact prefix, and yields to the first owner. | the refusal | `--import-seconds` |
| A Streams standby fences nobody. | | `num.standby.replicas=1` |
| `verify` finds a sound store sound. | after the runs on separate machines | the same |

## Those that none does

[The guarantees](../docs/guarantees.md) name the other tests that guard these.

- **Times and sizes:** a move in seconds, reads under 10 ms, the GET budget, memory, and that an idle partition makes no
  requests. The benchmark measures them.
- **That a death or a rolling restart fails no request.** Chaos allows `Retry` at any time.
- **Damage in the bucket:** `Corrupt` and never "absent", `rebuild`, `reset-placement`.
- **A log that is compacted, is another, or has lost records.** Monotonic clocks that drift.
- **Rights and limits:** one job's token on another job, hostile callers, new certificates, and keys and values of the largest sizes.
- **Of Kafka Streams:** the DSL's operators, interactive queries, going back to RocksDB, what is refused at the start, and TLS.
- **Of operating:** old formats, status, metrics, alerts, exit codes and settings.
- **By no test at all:** real S3, GCS and Azure, a replicated Kafka, Docker and Kubernetes.
