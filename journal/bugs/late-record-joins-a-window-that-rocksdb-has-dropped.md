# After a restart, a late record was added to a window that RocksDB has dropped

Found by a tester who checked the promises. Fixed, but for over 32 late rows among three restarts and a trim.

**How it showed.** A job and its twin on RocksDB were restarted, and the first record was 16 s late, with a retention of 7 s. The twin began a new session, and Tidemark merged the record into the old one. Counts and joins differed too.

**Cause.** RocksDB drops a segment, which is a minute or half the retention, once all of it has expired. [Our store keeps each row](late-record-after-restart-resets-window.md) for as long as RocksDB might, and showed all of those to the DSL's operators.

**Fix.** They see no row below the first segment that RocksDB has at the store's stream time. A late record makes that segment anew, so they do see a row that was written at the present stream time,
also after another restart. An older store is [no longer replayed](late-record-resets-a-window-of-an-older-store.md) for a row that would be hidden.

**Test.** `DslDefaultsTest.aWindowWhoseSegmentRocksDbHasDroppedStartsOverAndThenGoesOn` and the one after it.

**Cost.** Such a record gets RocksDB's answer, which has fewer records in it. Until the task has written a row that is on time, a lookup in a dropped segment is a range read.

## After a second restart

RocksDB drops the new segment at the next write that is on time. The first fix noticed that after a restart only if the write had moved the store's stream time, which a write to the newest window does not.
So a second late record for the same window, first after a second restart, counted 2 where RocksDB counts 1. And after one restart, a join found a late record that had come after its store's newest, which RocksDB never stores.

**Fix.** A row has its stream time but not its offset, so the store cannot tell which of two such writes came first. The changelog can, and log compaction keeps that order. When an operator finds such a row that its task did not write,
`LateRows` reads the changelog back to the last write that was on time, and works out what RocksDB has kept since. The headers that name each owner show where a join had forgotten its stream time.

| not chosen | why |
| --- | --- |
| a marker row, or an offset in the late row | A row is [a function of one record](../../docs/internals/kafka-rows.md), which `import`, `rebuild` and `verify` rely on. |
| a marker among the input offsets | One number cannot say which late rows came before the last write that was on time, and which after. |
| to move stream time by 1 ms at such a write | Other windows would expire too soon. |
| to delete late rows when RocksDB would | A later task must find them first, by a scan of the store. |

**Test.** `DslDefaultsTest`: `soItDoesAfterARecordInTheNewestWindow`, `andAfterOtherLateRecordsThatAreStillThere`, `aJoinFindsNoRecordThatWasLateForTheTaskThatWroteIt`.

**Cost.** At most once for each open, and only then, the stream thread reads the changelog's last 16 offsets, or up to 4,096. The task is given up if Kafka does not answer. It also keeps the keys of up to 4,096 late rows.

**What that left.** The row was still shown if those records do not tell: Kafka has deleted them, as it does a day after the retention, or over 4,096 late records (or 4 MiB) have followed the last one that was on time.
The count is then too high only by RocksDB's measure: each record in it belongs to the window.

**To hide the row then was built, and loses counts.** That test passed. But after a record that was far ahead, every row of a job counts as late, and an open window with three records started over at the next restart,
where RocksDB counts on. `anOpenWindowDoesNotStartOverThen` is that run. No reader can get both right: the two runs leave rows with the same stream times, and differ only in the order of writes that Kafka has deleted.
Without the limit of 4,096, such a job would read all that it has written since that record, and keep its keys, on the stream thread and after each open.

**To delete late rows in the task that wrote them was built too, and destroys rows.** When a write took the task into a later segment, it logged a delete for each of its own late rows that RocksDB would then drop.
The expected failure passed, and so did the tests beside it. We did not keep it:

- It does not close the bug. With one more restart, between the late record and the one that is on time, the count was 2 again where RocksDB has 1.
- It cannot tell a record that is on time from a second one that is far ahead. With one ahead, a restart, two good records and another ahead, it logged a delete for the good records' open window.
  A [rebuild with a ceiling](../../docs/repair.md#stream-time-is-far-ahead-of-the-clock) gives back only what the changelog has, so that row would be lost for good. That is worse than a count which has all its records.
- After one record that was ahead, a job logged 240 deletes for its next 300 windows.

## After Kafka has deleted those records

That is the rest of known-15 of c591417b.

**Fix.** Each commit notes, with the input's offsets, the time below which RocksDB would have no row by that task's own stream time (`CommittedEnds.findDropped`). It counts only while the changelog ends where it did then.
The two runs above now differ: 60,000 after the record that was on time, and 0 after the one that was ahead.

**Test.** `aWindowStartsOverTooIfKafkaHasDeletedTheChangelogsLastRecords`, beside `anOpenWindowDoesNotStartOverThen`.

**Cost.** 16 bytes in an offset for each window or session store.

## After a task that had only late records

Its number could not tell its own rows from an earlier task's.

**Fix.** The number is carried from owner to owner, with hashes of the late rows that RocksDB would have kept below it (`DroppedRows`).

**Test.** `aDroppedWindowStartsOverAfterATaskThatHadOnlyLateRecords`, which was an expected failure, and `butGoesOnIfThatTaskHasStartedItOver`.

**Cost.** 16 bytes in an offset for each of up to 32 late rows of a store.

**To give every operator its stream time back was built, and loses records.** It drops each late record, as with no restart, and so ends this bug. But four other tests then failed.
A late record that RocksDB adds to its window was dropped: 3 for 4. And a restart no longer cured a job of one record that was ahead: its present windows got no count at all, for 3 and for 4.
No rule can tell those records from late ones, since the two histories are the same.

**Left open.** With more late rows the offsets say only what the last task has dropped. `aDroppedWindowStartsOverAfterATaskWithManyLateWindows` is expected to fail.
A reset of the offsets, or aborted records at the changelog's end, lose the number too. Each of those matters only once Kafka has deleted the changelog's last records.
