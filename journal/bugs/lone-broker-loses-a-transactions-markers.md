# After a lone broker had lost a marker, a task went on without rows whose input was committed

known-14 of c591417b. Found by the review of c591417b. Fixed in part.

**How it showed.** A lone broker that stops [skips the markers](../chaos.md#tests-that-were-changed-after-they-failed) of a transaction. That producer's next marker then decides it, partition by partition.
With the changelog's part aborted by hand, a job counted two records as 1.

**Cause.** The next owner believed the changelog, though its input offsets said that it went further.

**Fix.** A task checks each way in which its rows and its offsets can part:

| what the lost marker does | what the task does |
| --- | --- |
| The changelog's part stays open. | It waits, and a warning names the transaction. |
| The offsets are aborted, and the rows committed. | [It stops](torn-transaction-counts-input-twice.md). |
| The rows are aborted, and the offsets committed. | It now stops too, unless its store has those rows. The end that the offsets name follows an aborted record. |

The review had proposed three other things. None was built, since none can end the bug:

| proposal | why not |
| --- | --- |
| Warn of a topic with one replica | It prevents nothing. |
| Refuse it | That stops every job on one broker, as in development, and makes none of them right. |
| Look for two epochs of a producer with no marker between | Without transaction version 2, transactions share their epoch. With it, the log shows that a marker is missing, but not which: a lost commit and a lost abort leave the same batches, and only one of them is harmful. The table's checks know that from the offsets. For an output nothing does, and its readers have had the records by then. |

**Test.** `TornTransactionTest.aTaskStopsIfKafkaHasAbortedTheRowsOfInputThatItHasCommitted`. It has a real broker write the wrong marker. No broker is restarted, since that loses one in a thousand.

**Cost.** One more read of the changelog at the start of a task whose store was behind.

**Left open.** A wrong marker in an output or repartition topic, which the client never reads back. `anOutputThatHasLostItsCommitMarkerLacksAResult` has the broker write that marker, and is expected to fail. A store that has the aborted rows is right, but differs from its changelog, as `verify` shows. A Rust task has [checks of its own](rust-task-goes-on-after-a-torn-transaction.md).
