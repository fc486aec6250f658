# What became of the leads on the Kafka Streams client?

| lead | what was run | outcome |
| --- | --- | --- |
| A paused broker may stall joins | Three jobs on Streams 3.9.2 merged a steady and a quiet topic. A second broker, which led neither, got `SIGSTOP` for 40 s. | No stall: no record took over 645 ms, against 644 before the pause and 324 on stock Streams, at a load of 120. That was after [unanswered requests were repeated](bugs/join-misses-a-tables-newest-rows.md); the earlier code was not run. |
| A task waits while its quiet input has no leader | Only read. | It does, on purpose: that input may have older records. `max.task.idle.ms=-1` goes on without them. |
| A refusal with `SHUTDOWN_APPLICATION` leaves the instance in `REBALANCING` | Both group protocols, one and two threads. | [It did](bugs/refused-instance-stays-rebalancing.md). Fixed. |
| The client needs `jdk.management` | A JVM without that module. | [It did](bugs/client-fails-on-a-trimmed-runtime.md). Fixed. |
| The index by time may get the entry of a row that was deleted before its turn | `aRowThatIsDeletedWhileItWaitsForItsEntryStaysDeleted`. | It does, with no harm: an emission looks each entry's row up, finds none, and the entry expires. |
| `memberTimeout` is the consumer's with `group.protocol=streams` | A frozen instance, and a session of 6 s on the broker. | [Its old row won](bugs/zombie-outlasts-the-brokers-session-timeout.md). Fixed. |
| A saved checkpoint and a claimed producer identity can undo each other | Only read. | They can: both are one committed offset, and Kafka has no conditional commit. A checkpoint that stays is still true. An identity that is put back has the same producer id, unless that id has just changed, and the next owner derives the new id again unless all nodes have restarted too. What is left is one more way for [the broker's fence to lapse](../docs/known-issues.md#lost-data). Not changed: only a second group would keep the two apart, and each job would need a new right for that. |
| A thread dies with `group.protocol=streams` during an import (known-37) | `onRocksDbAThreadThatIsFencedAsItsTaskStartsJoinsAgain`, which is expected to fail. | **Open,** and no change of ours can reach it. That thread ran on RocksDB, with no class of Tidemark's between Streams and its consumer. Ours makes a timeout of the same error. The rejoins on 4.2 were not repeated, so that version stays refused. |

## Our consumer beside Kafka's

`RandomHoldsTest` compares only outputs. `ConsumerComparisonTest` sits between Streams and our consumer, and repeats each seek, pause and assignment on a consumer of Kafka's.
It compares each record and each lag, and all positions and pauses before each poll. It covers only the classic group protocol, since the other makes its consumer without a supplier.

On c591417b both of CI's seeds fail on a position: 27 for 23, and 30 for 9. That is how [a table lost rows](bugs/source-table-loses-buffered-rows.md).
