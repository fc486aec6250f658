# A newcomer follows the manual

The manual had just been rewritten by those who knew the product. To see whether it is enough, a model that had read
nothing of Tidemark followed it from a fresh clone, and opened no source file before the last steps of the split and the examples. No
person took part. Each step ran once, on three cores of a machine with a load of 50 to 75, so the times say little.

## What ran

| guide | what the model did | result |
| --- | --- | --- |
| README | `demo` and `dev`, from a release build on all cores | The build took 7 min 23 s. No answer was wrong. |
| Kafka Streams | A job of its own, on Streams 4.3.2 and a real 4.4.0 broker, with two counts, an unnamed window store and a Processor API store. It began on RocksDB. Then came the import, the switch, `verify`, `kill -9`, a new instance with an empty disk, a snapshot, a backup, a clone, `export`, RocksDB again, and a second switch. | All worked. The killed instance's tasks ran again after 11 s. The snapshot took 2.2 s. |
| Split | That job, from 4 partitions to 8. | It worked, and the command named each next step. |
| Upgrade | Three nodes of `30b3ca48` on MinIO, with 144 partitions, under a Streams job and a Flink job on that release's jars. The nodes were killed and replaced, and then the jars. | Neither job restarted for the nodes. They waited about 5 s. The old `backup` failed as the manual says. |
| Flink | A job of its own, with a value and a map, on a standalone Flink 2.3.1. It began on RocksDB, and came through the upgrade above. On the new jar came a killed TaskManager, a rescale from 2 to 4 from a checkpoint, `--dispose`, and a savepoint back to RocksDB. | All worked. |
| Rust | The example. No job of its own. | It gave the promised counts. |
| The guides' examples | `scripts/kafka-example` and `scripts/flink-example` | They ran, in 2.4 and 4.6 minutes with their builds. |

Both jobs checked each record against their state: its key's count had to be one below the record's own number. Neither
ever found a wrong count. Flink's jars came from the package `apache-flink-libraries` 2.3.1, and its scripts from `apache-flink` 2.3.0.

Not tried: TLS and tokens, `at_least_once`, Spring Boot, `restore`, an export that has rows to write, Flink's SQL and async
state, Flink 1.20, and a move from RocksDB straight to the new Flink jar. The job moved to the old jar first.

## What stopped it, or misled it

| what happened | what changed |
| --- | --- |
| A second `dev` in the same folder had the same state and new addresses. So the job's properties and Flink's `config.yaml` were stale, and `-- --listen` was refused. | `dev` notes each port in its folder, and takes it again unless it is in use. |
| `import` and `split` began their own complaints with "the log refused the request", even for a missing split rule. That sends a reader to the broker. | The prefix is gone. |
| After 128 sound partitions of a Flink job, `verify` ended with "0 agree with the log, 0 not compared, 0 failed". The manual said that it exits with 0 only if all agree. | It counts the intact ones too, and the manual says so. |
| The demo ended with "the longest wait 4.01 s", where the README promises pauses of 142 ms. That was probably a read under way in the worker that it freezes for 4 s, but a node's lease is 4 s too, and that run kept no report. Four more runs had 0.5 to 0.9 s, and 26 to 119 ms in the tasks that never moved. | The demo says how long the worker freezes, and that its tasks wait. |
| Each restart of an instance on RocksDB held the job up for 40 s, once with a stack trace of a fenced producer. That is Streams, which does not leave its group when it closes, but it looked like the import's fault. | The guide warns of it. |
| "Name each store" did not say what an unnamed store is called. The import's own error did. | The guide says where the name is. |
| "Going back" said only in its last words that the job must be stopped, and spoke of "its old configuration", although the switch changes code. | It has four steps. |
| The folders `tidemark-moved-*` are a level further down than the guide suggested, and after the first of two switches there were none. | The guide says "any", and where. |
| Three seconds after the upgrade's restart, `status` said `The cluster has format 4` and `Nothing is wrong`, with a notice that nodes were joining. The migration had not begun, and the manual's check had passed. | The check also asks for every node to be `serving`. |
| Jobs warned that `The cluster was replaced` during the upgrade. | The page says that this is expected. |
| A Flink restore without `-Dstate.backend.type` fails with Flink's "Unexpected state handle type". The guide gave no command for a rescale, and its advice on memory was a riddle. | The guide has all three. |
| `dev` has no second bucket for a backup, and a folder is refused. | The page says how to make one. |
| Three idle nodes cost "$209.52 a month" in requests. | The page on `status` says to expect that. |

For `dev`, fixed ports from 7400 on would also have matched the commands' default address. But two clusters could then
no longer start side by side with no flag, as the tests' do, and as the last release allowed.

## Left as it is

- An import of a job that has gone back to RocksDB, with no `drop` before, ends with 0 and "opened by the job". It cannot tell that
  from a finished switch, and advice to drop the stores would be dangerous there. The guide now names the symptom.
- The new Flink jar on old nodes says "a family needs format 4". A Flink user knows no family, but the rest says what to do.
- If a node of `dev` cannot start, the error has the end of its log, with lines of earlier runs before the cause.
- Flink 2.4.0 has been published. The jar is built to refuse it, and it was not tried.

Most errors were good. A missing guarantee, `tidemark.job`, off-heap size, split rule, bucket or upgrade flag each got a message that
said what to do.
