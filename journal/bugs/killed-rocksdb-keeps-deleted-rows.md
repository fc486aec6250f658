# Deleted rows were back after a job had gone back to RocksDB

Found by [a check of the promises](../promise-check.md#once-more-on-c183a797). It is a bug of Kafka Streams 3.9 to 4.1, which 4.2.2 no longer has, and needs no Tidemark. The comparison is fixed.

**How it showed.** `compare --seed 1553047977 --seconds 15 --rate 250 --on rocksdb,tidemark,rocksdb` on Streams 3.9.2 had 25 baskets that went on from deleted rows. The machine was overloaded, and the run's data was not kept.

**Cause.** Streams writes `.checkpoint` when a restore ends, and those versions leave it there even with `exactly_once_v2` (KAFKA-20685). After a kill, the task does not wipe its folder.
RocksDB has lost its memtable, and goes on from the end of that restore, however long ago that was. The comparison's changelogs forget a delete after 30 s.

That seed's last phase, with all three instances on RocksDB, begins with a kill of instance 1. It comes once the job has caught up, so on a slow machine it comes later. All these runs had that seed and Streams 3.9.2:

| run | took | from instance 1's restore to its next, after the kill | result |
| --- | --- | --- | --- |
| the one that failed | 422 s | not known | 25 baskets |
| the same again | 192 s | 32 s | held |
| the same, with a pause of 45 s before the last phase | 287 s | 60 s or more | **13 baskets** and two sums of them. Each basket was first wrong on RocksDB |
| RocksDB alone: `--seconds 120 --rate 250 --on rocksdb --faults instance_kill` | 197 s | 41 s | **7 baskets** and one sum |

In the last run, instance 1 restored a partition up to offset 1079, ran for 33 s, was killed, and then restored it from 1077 to 3187. On Streams 4.4.0, two runs on RocksDB alone had held, since that version wipes the folder.
The first run's data is gone, so nothing can prove that it had no other cause too. These could have been ours:

| a way for a deleted row to come back | what we found |
| --- | --- |
| RocksDB's files survive the time on Tidemark | The comparison deletes them before it goes back, as the guide says. |
| `.checkpoint` keeps an offset | That would lose rows, and bring none back. Each start on Tidemark resets it. |
| An open goes by an earlier checkpoint | By reading, each one still counts only for half of `delete.retention.ms` from its own time, and only for a store at or above its offset. |
| An owner stands still after its open | [That was a bug](paused-owner-misses-a-forgotten-delete.md), and is fixed. It needs an instance on Tidemark that stands still for 30 s within its restore. When we ran that seed, none was frozen. |

**Fix.** The comparison deletes the folders of the tasks that RocksDB has run, before it restarts an instance that was killed on RocksDB, with Streams 4.1 or earlier. The first start after a move still finds all that Tidemark has left, and a later one finds it for each task that has not run since.
Every difference is still a violation, whichever engine gave it. But a violation now names the engine, the instance and the time of the first wrong value and of the one before,
and each instance logs where its restores begin. So if RocksDB keeps a row in another way, as when it is frozen in a restore, the run fails and says so.

**Test.** With that fix, the two runs above that had failed held. The pause was a line added for the experiment. No test in CI shows a bug that is not ours.

**Cost.** On those versions, the comparison no longer has RocksDB go on from its own files after a kill. At first that was so after any restart, and on every version. A reviewer found that wider than it need be.
