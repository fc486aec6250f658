# Do the promises hold after the work since 30b3ca48?

A tester who wrote none of the product judged the tests that had changed, read the new code behind each promise, and recorded what clients sent and got back while nodes failed.
[promises](promises.md) has the list, whose verdicts this check does not renew. The manual's newer promises are in the tables below. All runs shared three cores of a busy machine, so their loads are light, and no time here is a figure of speed.

**The result.** The recorded runs found no violation of the product's. Reading the code and then using it found four faults, which are all mended: a result that `suppress()` committed twice,
Flink checkpoints that no later node could restore, and two stops of a family. One old race is now a known issue.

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
| 91b8b405: a flush that stops half way gets no file for its tails | accepted | Otherwise no write would wait. |
| 7bf4b2de: a claim uses its generation only by files of its own | accepted | A claim that ignores the fence still fails 20 of the first 201 seeds, though the oracle was made to count only files. |
| 9a5e8d7e: bundles have a check of silence of their own | **eased**, for bundles only | Their requests get 300 s more to end. A sealed bundle of a name that never had a lease may stay. It was only read. |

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
| families that gain members, 90 s | 29550c21 | 22 | 781 | 24,763 | 15,411 | none |
| bundles, with families, Java owners and no disk, 100 s | 085c6016 | 31 | 58,140 | 919,296 | 27,158 | none |
| snapshots, families and Java owners, 120 s | f552c8dd | 38 | 30,411 | 580,630 | 13,662 | none |
| 30b3ca48's clients, on nodes with no setting, 90 s | f552c8dd | 14 | 39,500 | 756,446 | 11,434 | none |
| long ranges with no disk, 90 s | f552c8dd | 17 | 9,026 | 226,584 | 6,701 | none |
| rolling restarts, in which no request may fail, 60 s | f552c8dd | 3 | 21,568 | 500,630 | 40,652 | none |
| deaths of one node, in which no task may get an error, 60 s | f552c8dd | 4 | 20,835 | 391,614 | 30,577 | none |
| bundles in two buckets, with damaged copies and Java owners, 100 s | f552c8dd | 24 | 14,030 | 167,551 | 5,943 | none |

A first try of that last run reported a task that did not flush. The recorder had corrupted the placement, and gave `reset-placement` only one of the two buckets, which it rightly refused.
After a reset by hand, the rest of that record was sound. The earlier run in two buckets had the same wrong command.
The recorder can fail: it caught each of eight faults that were planted in a record.

**30b3ca48's bucket opens whole.** Its nodes wrote stores, snapshots and backups for a Rust job and a Streams job, and the logs were trimmed.
On b69c0211 all 45 checks held: before and after `raise-format`, with both builds' clients, with no disk cache left, and from the backups on an empty cluster.
`scripts/upgrade` passes from 30b3ca48 to 085c6016, with 1.7 million operations checked and 45 faults.

**The scripts of earlier bugs.** 96 of the 110 were run, on 29550c21 or 085c6016, and all pass. Their Rust programs had the client of 3931d6fc.

## Read, and used beside a model

| what | how it was used | result |
| --- | --- | --- |
| Flink's write-back | Four random jobs of 40,000 records, with both APIs, TTLs and timers, under faults of nodes. Four more of 30,000 on the new rows. | The output is RocksDB's. |
| Streams' tails in a file, and the shorter session | 36,000 inputs beside RocksDB, with three faults. The file was open in four of six samples. | One answer differed. The job wrote during a scan, which RocksDB's next segment seems to have seen. With that write moved, and another seed, none differs. |
| Torn transactions in the Rust client | The scripts that first showed them, with their controls | They pass. |
| `suppress()` | 53,010 keys and seven faults: exactly once with standbys, at least once, and between 30b3ca48's jar and the new one | No key is wrong, nor in a later run with `group.protocol=streams`. |
| | A lookup behind the buffer that flushes a record cache before it | **10 of 12,301 results were committed twice.** After 17639274, none of 12,240. On the heap that job dies. |
| Families that gain members | A restore to a snapshot from before a member, and a rebuild by a job that leaves one out | **Both stopped the job**, with no loss. 333be279 mends them. |
| Flink's new rows | Two jobs in seven parts, with values in pieces of up to 5 MB and lists that slide. Each restore changed the TTL, the API, the shards, the parallelism or the backend. The first was from 30b3ca48's jar, under a failure and a kill, and that jar then went back to it. | The output is the heap backend's. Two more, on bundles and with a TTL that passes, did not fail. |
| | A run whose TTL passes, and then an earlier checkpoint or a fresh start under its name | No expiry carries over. |
| | The new jar on 30b3ca48's nodes | **It ran, and its checkpoints could not be restored once the nodes were upgraded.** Since 865de4f6 it is refused before any open. |
| Standing watches | 24 idle owners with tails in each of Rust and Java | External readers had every row 4.1 s after a freeze, 4.2 s after a kill, 5.0 s after a full cut and 6.2 s after a cut from storage. |

Deferred releases, split reads, cancels and hedges, lean filters, counted rows, young runs, images, the scheduler, both clients' prefetch and bundles were read with no find.
They were used only as far as the runs above reach them.

## The last two fixes

A second tester, who wrote neither, checked them at 9cc949b0.

**c63acf92, the oracle's epoch after a restore: accepted.** An epoch with which an open was answered still always counts. With the mutant `3-any-epoch-may-write`, the new oracle fails 70 of the first 600 seeds as "stale segment accepted".
The old one fails the same 70, and seed 469, which is the false alarm. Without the mutant, 469 and the first 100 seeds pass.
For an epoch that no owner was given, it is a little less strict than "what a primary could know". By reading, it now lets a segment of the last answered epoch or later through in three cases, each until the next write of the manifest:

- The primary has read the copied manifest, with its higher epoch, but has not claimed it. The oracle takes only a claim for having met a restore.
- Two manifests are copied in with no write between, a lower one and then a higher. The lower counts, even if the primary itself had written a higher epoch for an open that is unanswered.
- A claim has undone a late write. An earlier primary is then held to the backup's epoch at most, and not to that claim's.

**9cc949b0, the order of a load's buffers: no deadlock was found by reading.** A load that holds any buffer holds that of its next file, so it can go on. One that holds none gets one once no other download for reads holds any.
What a load waits for between files, which is eviction, takes no such buffer and only tries the lock of a catch-up. A delay remains: while a load works on a file, or a full prefill hands over its rows,
its next reservation is not polled, and may keep the head of the node's queue. Seed 6000000000023 passes.

| run | faults | checks of commits | owners' reads | external reads | images loaded | prefills | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no disk, and more state than fits, 100 s | 14 | 15,419 | 319,078 | 10,610 | 1,259 | 214 | none |
| no disk, tiny trees and standbys, 90 s | 19 | 21,780 | 465,279 | 8,474 | 571 | 205 | none, and no orphan stayed |
| disks, on nodes with no setting, 90 s | 19 | 40,549 | 551,884 | 11,778 | 0 | 0 | none |

A commit is checked for each of its stores, by its writes and its offset, so there were fewer commits than checks. The runs had a debug build, three nodes and Rust owners, with no bundles and no families. No mutant was aimed at the three cases above, and no run was shown to reach the old deadlock. Why the queue passed over an earlier file is still not traced.

## Not checked

- Heavy load, floods, and any promise of speed or fairness. No run had more than three nodes.
- Flink 1.20, and the State Processor API on the new rows. Nearly all of Streams ran on 4.4.0.
- `suppress()` with bounds under kills. After its run without transactions, `verify` did not compare 2 of 12 partitions, and nobody looked why.
- Bundles with a damaged seal, or with both copies damaged, and Kafka Streams on bundles.
- The 11 scripts of the cluster's bugs, and three that need a build of 5876ec2e.
- The mutants that name a directed test, and those added after 3931d6fc.

The recorder's additions and the new scripts are not in this repository.
