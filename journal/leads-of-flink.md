# What came of the leads on Flink?

The review of c591417b, by models, left leads that it had no time for. Each was tried.

## Checkpoints and the cluster

| lead | outcome |
| --- | --- |
| 1. An unregistered state's serializer is written again as it was read. | A wrong answer, [fixed](bugs/unused-state-is-relabelled-as-migrated.md) at the third try. |
| 2. `snapshot list` shows a good savepoint as not complete. | True, and nothing is lost unless an operator deletes it. That mark lets external readers see a snapshot, and a job may roll back past a savepoint, so it cannot be set. Operators no longer have to tell good from lost: [lost savepoints are swept](bugs/job-managers-crash-leaves-snapshots.md), and files name what is left over. |
| 3. A release that is refused is given up for good. | [Fixed](bugs/refused-token-deletes-a-flink-jobs-state.md): it is repeated for a day. |
| 4. The sweep passes over untouched partitions and finished subtasks. | Gone: [the JobManager sweeps](flink-release-marks.md) all of a job's partitions. |
| 5. One answer that names another holder ends the renewals. | [Fixed](bugs/waiting-flink-job-takes-the-name-at-a-node-restart.md). |
| 6. The rows of a removed operator or shard are never deleted. | True. It costs storage until `tidemark drop`, as the manual now says. They never come back, since a partition that a checkpoint does not name opens empty: `theRowsThatALoweredNumberOfShardsLeavesBehindNeverComeBack`. |

## State

| lead | outcome |
| --- | --- |
| 1. Other async operators may share state among records in flight. | They [wait for each read](flink-overlap.md). Per-window state was wrong for another reason, and is [fixed](bugs/async-windows-share-their-own-state.md). Late records are in the same test. Processing-time windows and DataStream V2 equalled RocksDB in one run, with 60,000 records of 1 kB and 16 MiB of memory. |
| 2. A POJO's subclass may be misread after a scale-in. | [Fixed](bugs/scale-in-misreads-a-pojos-subclass.md). |
| 3. `asyncAdd` keeps the caller's object. | [Fixed](bugs/async-add-keeps-the-callers-object.md). |
| 4. With `FIRST_STATE_ORDER`, a second call overtakes the first. | Fixed, since custom operators wait. Without that, `aCustomOperatorsSecondCallDoesNotOvertakeItsFirst` reads the old value. |
| 5. A list is cleared before its sizes are checked. | [Fixed](bugs/refused-list-update-erases-the-list.md). |
| 6. A selector that throws in a look ahead fails the task. | Fixed: `aSelectorThatThrowsInALookAheadDoesNotFailTheTask`. |
| 7. A SQL join has its whole row in a key. | [Fixed](bugs/long-row-stops-a-sql-join.md). |
