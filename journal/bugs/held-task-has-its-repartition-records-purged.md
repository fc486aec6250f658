# On Streams 3.9.0 a job deleted records of its repartition topic that it had not processed

t2-9 of c591417b. Found by an independent tester (a model). Fixed.

**How it showed.** The tails filled, and the job was stopped and started again. It counted 99,000 of 100,000 records.

**Cause.** That of [the source table's lost rows](source-table-loses-buffered-rows.md). 3.9.0 also purges up to the offset that Streams had moved past a held task's buffer.

**Fix.** The same: that offset no longer moves.

**Test.** `noRecordThatAHeldTaskHasBufferedIsPurged`.

**Cost.** None of its own.
