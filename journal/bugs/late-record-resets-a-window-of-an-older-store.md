# In a window store of an earlier build, a late record after a restart still counted 1

Found by a developer while trying to break `streams2-5`. Fixed, unless the store's changelog has lost rows.

**How it showed.** A job made its window stores with the earlier client, and was upgraded. After a restart its first record was for a window that had just expired. RocksDB, restarted in place, emitted 3 + 1, and Tidemark 1.

**Cause.** Those stores keep 1 ms beyond the retention, where new ones keep a segment. A store's retention is fixed when it is made. A job that raises its retention a little has the same store.

**Fix.** The changelog has those rows for a day longer. When one of the DSL's operators asks for a time that the store has expired and RocksDB would have, the read fails before anything is written.
The task's next open drops the store and replays it with today's retention, under the rule for every drop: the changelog must [cover](../../docs/repair.md#when-a-log-covers-a-store) it.

| not chosen | why |
| --- | --- |
| Raise the retention in place, with a floor below which rows stay expired | The upgrade is itself a restart, and the window that its first record needs is below that floor. Earlier nodes would also ignore the floor, and show rows that only some files still have. |
| Replay every window store at the upgrade | It stops every job for as long, though only the DSL's operators read expired rows. |
| Look the key up in the changelog | That is a scan inside a transaction, for each late record after each restart. |

**Test.** `DslDefaultsTest.soItIsInAStoreOfAnEarlierBuild` and the three after it.

**Cost.** Once for each such partition, its thread gives up its tasks, and the task waits for a check of coverage and a replay. Joins and sessions without grace can need that for a record that is only just out of order.
To the job that is one more restart for each such store. Its operators forget their stream time again, and may take a late record that they would have dropped. With `at_least_once`, the input since the last commit counts twice.
Both showed with stores that the client of `c677d2f` had made. In five runs with five such stores each, none was replayed more than once.

**What is left.** A store that its changelog does not cover goes on as it is, with a warning, and the late record counts 1: Kafka deletes the oldest records first, so the expired window is most likely nowhere.
So does one whose node is too old to let an owner drop it, or for which three opens of one worker have been cut short. `norIfItsChangelogHasLostItsRows` is expected to fail there.

No fix can give the right count. The earlier build has expired the row, its compactions may have removed it, and Kafka has deleted its record.

**To stop the job instead was built, and it never starts again.** The open failed with an error in place of the warning, and nothing was committed. But the late record was still the first after the restart, so each of three starts stopped there.
An operator could only skip input, or drop the store with its open windows. Both lose more than the one count, which RocksDB also loses whenever its task moves. So that was not kept.
