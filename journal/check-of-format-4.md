# Do the promises hold after the work since 30b3ca48?

A tester who wrote none of the product judged the tests that had changed, read the new code behind each promise, and recorded what clients sent and got back while nodes failed.
[promises](promises.md) has the list. All runs shared three cores of a busy machine, so their loads are light, and no time here is a figure of speed.

## Changed tests

| change | verdict | why |
| --- | --- | --- |
| 70b91ce5: the oracle compares sets of the runs' files | accepted | It applies only while a manifest names a lost file. The generation must still rise, and the offset and the files be the backup's. It gives up the order of the runs in that one step. |
| b42adea2: `without_a_disk_they_come_no_faster…` lets no young run last | accepted | Its load and bounds are the same. Without that line it fails with 1,385 flushes, over a bound of 1,240, but makes no GET, so the bound no longer measured what it is named for. With it there are 1,127 flushes and 783 GETs. No test bounds the flushes at the default, which rose by 23%. |
| d5f5c411: `UncommittedWritesTest` | accepted, stricter | It also loses the file. It waits for the file's end, which has moved to another thread. |
| d5f5c411: `OutageTest` gives the file no room, or a quarter of the memory | accepted | Otherwise the tails would not fill. |
| e294e49e: `OutageTest` waits for "a poll with full tails" | **eased** | The wait orders away a real race. A punctuator that is under way as another thread exhausts the memory waits in its write, and does not poll. That is old, and loses nothing. It is now a known issue, with a test. |
| b1568bbc: `SyncPrefetchTest` | accepted, stricter | It now fails if the state fits its memory. |
| 28ebae2a: a change of TTL on Flink 1.20 | accepted | It changes the product, and Flink's suite runs as it was. It was only read. |
| de1f4125: the benchmark announces its backlog | no easing | Arrivals, batches and checks are the same. It announces only input that is due, by the documented call, and pays for that. But a job that does not announce gains 1.3 times on a disk and 1.2 on tmpfs, by [the table of levers](hot-task.md#each-lever), not 1.7 and 1.4. And to drop a prefetch while the worker is busy is a policy that belongs in the client. |
| d3a765c2: the memory of an image's upload | accepted | It was 20 MiB with the bucket's copy of a part of the rows, and is 8 MiB beside the copy of all. The test of reloads went with them. |
| 56715dc6: a family's members in another order are no longer refused | accepted, stricter | They must now give the right rows. A test that was expected to fail passes. |
| 3f686f93: four tests of a value that is too large | accepted | The limit has gone. They now use a key that is too long, or read the value back. |
| 3f686f93: a list that slides may send two chunks | accepted, at a price | The bound rose from 60 bytes to 8.3 kB. That is the new layout's true cost, and the guide says so. |
| afcc225b: the test that large reads use all threads has gone | accepted | So has its mechanism. A new test shows that a light read passes a backlog. |

**The mutants.** All 62 patches apply at 3931d6fc. The simulation catches all 22 that it must, each within 23 seeds, and each such seed passes without its mutant.
They were one build with a switch for each, since `scripts/mutants` would have taken an hour. The 40 patches that name a directed test were not run.

## Recorded runs

Three real nodes stood behind proxies, and were killed, paused, drained and cut off, as were the owners, storage and the log. The recorder compares each answer with the log, and a second program compares families with a model.

| run | build | faults | commits | owners' reads | external reads | violations |
| --- | --- | --- | --- | --- | --- | --- |
| Rust and Java owners, 90 s | 3931d6fc | 14 | 12,039 | 91,940 | 5,419 | none. Three reports were the recorder's own: it took a page that was cut by bytes for a whole range. |
| with families, 90 s | 3931d6fc | 19 | 1,447 | 22,611 | 16,150 | none |
| with families, no disk and no standby, 100 s | d3a765c2 | 24 | 1,280 | 29,113 | 18,529 | none |
| tiny trees, no disk and no standby, 100 s | d3a765c2 | 21 | 37,562 | 612,072 | 16,843 | none |
| **30b3ca48's Rust and Java clients**, with snapshots, 90 s | d3a765c2 | 35 | 18,841 | 388,786 | 7,533 | none |
| families that gain members, 120 s | 56715dc6 | 27 | 1,898 | 28,057 | 17,334 | none |
| bundles, with lost and older placements, 120 s | b69c0211 | 17 | 8,695 | 162,167 | 3,517 | none |
| bundles in two buckets, with one copy of many damaged, 110 s | b69c0211 | 24 | 19,878 | 226,925 | 8,754 | none |
| bundles, with snapshots and Java owners, 110 s | b69c0211 | 21 | 11,951 | 241,972 | 5,929 | none |
| bundles, with named snapshots and backups, 110 s | b69c0211 | 29 | 11,944 | 282,396 | 9,871 | none |
| bundles, with races of opens and drops, 110 s | b69c0211 | 22 | 11,187 | 325,533 | 12,230 | none |
| long ranges, with the scheduler and counted rows, 90 s | 29550c21 | 16 | 7,748 | 173,370 | 7,637 | none |

**30b3ca48's bucket opens whole.** Its nodes wrote stores, snapshots and backups for a Rust job and a Streams job, and the logs were trimmed.
On b69c0211 all 45 checks held: before and after `raise-format`, with both builds' clients, with no disk cache left, and from the backups on an empty cluster.

## Read, and used beside a model

| what | how it was used | result |
| --- | --- | --- |
| Flink's write-back | Four random jobs of 40,000 records, with both APIs, TTLs and timers, under faults of nodes | The output is RocksDB's. |
| Streams' tails in a file, and the shorter session | 36,000 inputs beside RocksDB, with three faults. The file was open in four of six samples. | One answer differed. The job wrote during a scan, which RocksDB's next segment seems to have seen. |
| Torn transactions in the Rust client | The scripts that first showed them, with their controls | They pass. |
| `suppress()` | 53,010 keys and seven faults: exactly once with standbys, at least once, and between 30b3ca48's jar and the new one | No key is wrong. |
| | A lookup behind the buffer that flushes a record cache before it | **10 of 12,301 results were committed twice.** After 17639274, none of 12,240. On the heap that job dies. |
| Families that gain members | A restore to a snapshot from before a member, and a rebuild by a job that leaves one out | **Both stopped the job**, with no loss. 333be279 mends them. |
| Flink's new rows | Two jobs in seven parts, with values in pieces of up to 5 MB and lists that slide. Each restore changed the TTL, the API, the shards, the parallelism or the backend. The first was from 30b3ca48's jar, under a failure and a kill, and that jar then went back to it. | The output is the heap backend's. Two more, on bundles and with a TTL that passes, did not fail. |
| | A run whose TTL passes, and then an earlier checkpoint or a fresh start under its name | No expiry carries over. |
| Standing watches | 24 idle owners with tails in each of Rust and Java | External readers had every row 4.1 s after a freeze, 4.2 s after a kill, 5.0 s after a full cut and 6.2 s after a cut from storage. |

Deferred releases, split reads, cancels and hedges, lean filters, young runs, images and bundles were read with no find, and used only in the recorded runs.

## Not checked

- Flink 1.20, and most scripts of the earlier bugs.
