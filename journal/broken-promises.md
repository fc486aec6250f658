# Which of the broken promises can lose data?

[The eleventh check](promise-check.md#the-eleventh-check) left 22 promises broken. One lost rows, P19, and [is mended](restored-manifest.md#which-offset-may-a-log-be-trimmed-to). For each of the other 21 we asked whether it can
lose data or answer wrongly under default settings. That was by reading their bugs' files and tests, and not by new runs.

## A wrong answer, which RocksDB gives too

| promises | what it takes | with defaults? | why it stays |
| --- | --- | --- | --- |
| P120 | [A broker tears a transaction.](bugs/broker-tears-a-transaction.md) | yes, seen once | The output is in Kafka twice, whatever a store does. |
| P126, P130, P164 | A late record [joins](bugs/late-record-joins-a-window-that-rocksdb-has-dropped.md) or [resets](bugs/late-record-resets-a-window-of-an-older-store.md) a closed window after a restart. | yes | RocksDB's own answer depends on restarts there. Three fixes were built, and each did more harm. |
| P133, P145 | [A topic's settings are changed and changed back](bugs/settings-changed-back-hide-a-forgotten-delete.md) while a store is behind. | no | Kafka keeps no trace of it. Only Streams had an expected failure; a Rust task now has one too. |
| P134 | [One kind of query at `READ_COMMITTED`.](bugs/read-committed-query-misses-the-store.md) | no | It never reaches our store with its level. |

The manual promised these with no exception, though the known issues listed them. Its list for Kafka Streams now begins with that exception.

## Time or space only

| promises | what is left | the manual |
| --- | --- | --- |
| P9 | A task that emits on close scans windows that have no index. | a known issue, with an expected failure |
| P23, P91, P155 | An idle owner's last commit waits in the log for the next open. The durable offset stays below it, so no trim takes it. | the same |
| P63 | Needless moves after an outage. | Nothing is left: it was mended in the planner. |
| P65 | Kafka fences the only owner, which must open again. | the same. The lab's steps of recovery now name it. |
| P43, P78, P103, P115 | A full node of about 128 MiB. | the same. The page on security no longer says that a flood cannot lock others out. |
| P83 | A former primary's last upload stays for up to 15 minutes. | It now says so. That is a limit and no bug: nothing tells when a PUT can no longer land, and a test holds it to that time. |
| P47 | An open that fails with `Retry` may have fenced the last owner. | The client's reference now says so. We did not make it `Reopen`: *every* open fences the log first, so `Invalid` and `Denied` are no different, and the caller's next step is the same. |
| P255 | A flood slows other jobs' reads. | a known issue. Only timing shows it, so it has an example and no test. |
