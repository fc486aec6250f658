# `verify` called a sound clone corrupt

**Found by** an independent tester (a model), as t3-12 of c591417b.

**How it showed.** One row had the timestamp 0.

**Cause.** librdkafka cannot write that time, so the row was logged with 1 ms, while the clone's files kept 0.

**Fix.** Such a record has a header, by which both clients read it as 0.

**Test.** `a_clones_row_keeps_a_time_of_zero`, `aRowOfTheTimeZeroStaysSoInACloneThatIsReplayed`.

**Cost.** None. On RocksDB the row still gets 1 ms.
