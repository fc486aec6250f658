# Do the promises hold on bundles, through the migration, and in a split?

A tester who wrote none of the product judged the tests that had changed, read the code behind the new promises, used it as a user would, and recorded what clients sent and got back while nodes failed.
[promises](promises.md) has the list and its verdicts, and [the last check](check-of-format-4.md) the method. All runs had debug builds on four cores of a busy machine, so their loads are light, and no time here is a figure of speed.

**The result.** The recorded runs found no violation of the product's. Reading and directed use found four faults: two are mended, and two are limits that the manual now states.

## What it found

| find | how it was found | outcome |
| --- | --- | --- |
| **A split processed input twice.** A subtopology without stores survives the growth of its input, if its repartition topic has a named number of partitions. It read the new partitions, and the new job read them again. An input with twice that topic's partitions, whose upper half was empty at the snapshot, was also taken for one that had grown. | By reading. In both cases 12 of 40 keys then counted 4 for 3 records. | Mended by 8017cda7. Both cases pass, also at 00d922a1. |
| **A node whose bundles failed kept its tasks for good,** if its peers' files were all pieces. No task of its could flush or be opened. | By giving promises-4 of c591417b its trigger in the new format. Chaos had missed it, since one of its nodes has no pieces. | Mended by 2001d899. The flush now ends after 13 s. |
| **A confirmed commit goes back without an error,** if its node dies at once and both copies of that bundle are deleted before a lease has reported it. | By reading. An external reader of a store without a log had 200 rows, and then 100. | A known issue, with `nor_for_one_that_no_lease_has_reported`. |
| **A head that is corrupt in both copies stops the whole cluster** after a restart of all nodes, where the manual said that it stops one node's slots. | By reading. None of 12 partitions answered until `give-up-bundle`, and then all 8 of the other nodes did. | The manual says so. |

Three smaller things have no entry among the known issues.

- One task's snapshots in a row are slower, since each waits for a bundle. 1,024 did not end in 200 s on storage without latency, so two scripts of earlier bugs could not reach their trigger.
- `verify` passes over a bundle that was written or read in the last 10 s. Damage of that age is left to the scrub.
- A partition that had lost its manifest, spare and fence before the upgrade looks dropped afterwards, though its files are there. Its owner's open still stopped, since the log was trimmed.

## Is a guarantee weaker than at 30b3ca48?

| guarantee | verdict |
| --- | --- |
| A corrupt or missing object is an error "in its partition only". | **Weaker, for a double loss.** The loss of a manifest and its spare cost one partition. That of both copies of a bundle stops a node's slots or the whole cluster until an operator acts, and may cost all that node's partitions. For a single loss it is stronger, since small files now have two copies. |
| It is never "absent". | **Weaker, for a double loss** within a second of a commit and its node's death: the third find. |
| A snapshot outlasts "a corrupt or replaced manifest", and now "the loss of any one object". | The same. No bundle is ever replaced, and copying a manifest back is no longer a repair. |
| What reaches storage needs no clock. | The same, by seals. |

The other changes add promises.

## Changed tests

All were judged by reading.

| change | verdict | why |
| --- | --- | --- |
| 78b8a93a, dcb075de, d3ae837c: the tests of spares, fences, late swaps, manifests that are copied back, and `raise-format` are deleted | accepted | Their subjects are gone. The migration's cases below try what is left of them. |
| The simulation's oracle loses its excuses for restored manifests, and bundles lose their 300 s more to fall silent | accepted, stricter | That undoes the easing of 9a5e8d7e. |
| The seeds that were only for bundles are deleted | accepted | All seeds are on bundles, and must reach the situations that those had to. |
| `a_manifest_that_is_larger_than_expected…` was deleted | **refused,** then mended | Its subject had only moved: another member's indexes were read with no charge. 18aafdbb charges them, and has a test. |
| The operator's sequences went from 11 seeds to 8 | **refused,** then mended | The three were already on bundles. There are 11 again, though with other numbers. |
| Chaos hung only the uploads of bundles | **refused,** then mended | It hangs those of files too. |
| `cluster_id` tried only higher versions | **refused,** then mended | A new bucket still has lower ones. A new test has them. |
| `flushes_start_earlier…` has 350 ms a request, and had 500 | **eased** | It fails at 500 ms on bundles. That case stays as an expected failure, with a known issue, so it is a regression that is on record. |
| `a_watch_ends_as_soon…` expects 2 s, and expected 1 | **eased** | A partition's first object now waits for a bundle of its own. The test is still exact, and records a slower product. |
| `a_clone_that_has_lost_a_file…` gives `rebuild` the settings | accepted | Its new fault restarts the node, and the manual asks for them then. |
| `trimming` expects offset 0 after a restore | accepted | It is the replay's start, as promised. The test first checks the positive offset, and still trims and counts the rows. |
| `the_files_of_claims…` has 0.43 s without a PUT of 20 ms, and had 0.45 s with it | accepted | The loads have the same bound. |
| `hot_rows_stay…` flushes until a compaction has come | accepted | It checks the same eight flushes, and any later ones. |
| `lean_filters` has a bound in bytes | accepted | The older filters can no longer be written. |
| The idle tests allow a look for the seal and the scrub's listing | accepted | Those are bounded for each node, and a partition still makes no request. |
| `a_manifest_update_is_not_decoded…` loses two cases | accepted | Their field is gone. |
| The simulation loses a head only once a lease has reported it, and puts it back until it is swept | accepted, at a price | The first orders away the third find, which has its own test. The second mends the fault, and not the oracle. |
| 2fb853ae: chaos's checker loses its excuses for restored manifests, and their tests | accepted, stricter | A durable offset may never fall, and no call may fail as corrupt. |
| 78a1dc2b: a short range's waves | accepted, stricter | The old numbers hold for files without counts, and counted files have a test of their own. |
| b1386f85: an image no longer waits for room | accepted | That mechanism is gone. The new test checks every row, the memory, and that no miss takes a GET. |
| c76309da: `readsLeaveAPrimary…` waits for the standby | accepted | The floor does not wait for a standby while the owner hurries, and the test still wants a round with no read at the primary. |
| 7db46953, 00d922a1: three tests provoke their refusal with a list | accepted | Only lists still refuse a key. |
| 3c9a418d: the pipeline's late payments lie before all sessions | accepted, at a price | RocksDB's own answer depended on its record cache. No test now has a late payment next to an expired session. |
| Between 30b3ca48 and f74f0e35: chaos's `recorded_session`; the simulation's actors, bucket and model | accepted | They gain families and bundles. A plain store has the same calls and checks. |
| The same for Flink's `RocksDbComparisonTest` and `ComparisonTest` | accepted, stricter | There are 19 pipelines for 14, and less memory from half way. The TTL stays the same only on a Flink that cannot change it. |

## Recorded runs

Real nodes stood behind proxies, and were killed, paused, drained and cut off, as were the owners, storage and the log. The recorder compares each answer with the log. A second program compares families with a model.
Its new faults damage one copy of most bundles, seals, leases and the placement. A *migration* begins on real nodes of 30b3ca48 with that release's clients. New nodes are killed while they migrate.

| run | build | nodes | checks of commits | owners' reads | external reads | violations |
| --- | --- | --- | --- | --- | --- | --- |
| migration, with snapshots; an old node is frozen, and wakes | f0fff064 | 4 | 6,299 | 254,668 | 6,530 | none |
| migration in two buckets; an old node's requests to storage are held, and then land; 1,941 damaged copies, and two lost placements | f0fff064 | 5 | 6,615 | 175,789 | 7,238 | none |
| migration, with races of opens and drops, and such an old node | f0fff064 | 3 | 6,677 | 266,062 | 12,209 | none |
| migration with late PUTs, on nodes with no setting, with the old Java client too | f0fff064 | 3 | 5,966 | 265,148 | 4,045 | none. Four reports were the recorder's own, as in the last check: it took a page that was cut by bytes for a whole range. |
| families, and 1,782 damaged copies | f0fff064 | 5 | 4,524 | 163,591 | 4,678 | none |
| families, no disk, and 909 images loaded | bbc33685 | 3 | 8,268 | 289,701 | 5,302 | none |
| families, in three zones | 2001d899 or just after | 6 | 6,831 | 253,823 | 5,249 | none |
| a node that half works for 45 s, in which no task may get an error | 243ee0d7 | 3 | 5,922 | 178,200 | 16,291 | none |
| **After the last features:** migration; a frozen old node; families, the old Java client, damaged copies and a lost placement | 00d922a1 | 5 | 5,687 | 192,539 | 7,028 | none |
| migration in two buckets, with tasks that fall idle, and held requests | 00d922a1 | 4 | 9,415 | 403,455 | 5,070 | none |
| two buckets, families and the Java client; damaged copies, seals, a lease and the format's marker | 00d922a1 | 4 | 6,542 | 232,559 | 7,162 | none |
| families, no disk, and 1,043 images loaded | 00d922a1 | 3 | 10,800 | 376,224 | 7,128 | none |
| disks that hold a part of the files | 00d922a1 | 3 | 4,484 | 170,003 | 5,410 | none |
| named snapshots, backups and restores during faults | 00d922a1 | 3 | 3,910 | 97,783 | 5,476 | none |
| rolling restarts, in which no request may fail | 00d922a1 | 3 | 10,719 | 333,565 | 28,647 | none |
| deaths of one node, in which no task may get an error | 00d922a1 | 3 | 7,341 | 280,815 | 14,419 | none |
| **After the last two fixes:** migration; a frozen old node; families, damaged copies and a lost placement | cfb78abf | 4 | 5,813 | 224,981 | 6,117 | none |
| families; three older placements, and `cluster/` deleted twice | cfb78abf | 4 | 2,846 | 128,570 | 4,275 | none |

The recorder can fail: it caught each of 15 faults that were planted in a record. In the later runs, the family's tasks also used `Task::set_backlog`.
Each run had 30 to 70 s of faults, besides its migration. The counts leave out the family's program and the Java client. Builds before 243ee0d7 were copied from their authors' folders, some just before a rebase.

## Used as a user would

The Streams job has 17 outputs: counts with and without a repartition, four kinds of window, emission on close, `suppress()`, timers, left and outer joins of streams, two joins on a foreign key, and a table's aggregate.
A job on RocksDB that never stops gets the same input. Final results must come exactly once, and the others must end alike.

| what | how it was used | result |
| --- | --- | --- |
| A bucket of 30b3ca48, in one bucket and in two | Trimmed logs, snapshots, a store without a log, a dropped job, and ten kinds of damage to manifests, spares and fences. Read with both releases' clients after the upgrade, after `cluster/` was deleted, and after the old folders were. | All rows and snapshots are there, drops stay, and lost manifests stay errors. Without the flag no byte changes. An old node does not join. |
| | Two old nodes run while new ones start on a lost placement, five times, on cfb78abf | The new ones were ready within 11 s, with all rows. |
| Its backups | Restored on an empty new cluster, with a log and without | All rows are there. |
| Its command, on new nodes | `backup`, `verify`, `rebuild`, `restore` and four more | Each works or refuses. **Its `backup` refuses,** and calls the image corrupt, so upgrade a scheduled one with the nodes. |
| Streams through the migration | The old jar runs while the new nodes start and are killed. Then it is killed, and the new jar goes on. | The output is RocksDB's. |
| Flink through the migration | Random calls in four parts: the old jar before and after the upgrade, and then the new jar in both APIs. Keys of over 16,200 bytes. Two more parts with keys that are hashed. | The output is the heap backend's. |
| `split` | From 2 partitions to 4 under load. The command was killed ten times and paused beside a second one, and a node was killed. | 15 outputs are RocksDB's. RocksDB lost windows of the two that emit on close, when stream time leapt, as the guide says that it does. Later runs hold those against its `suppress()`. |
| | From 2 to 4 and then to 8, begun with `--share` in three commands, with 23 kills | All 17 outputs are RocksDB's. Commands that ran beside each other stopped with exit code 4, and went on when run again. |
| | A table whose changelog is its source topic | It is refused. |
| A clone with records in flight | Of the second of three snapshots under load, from its backup, and killed three times | In each of two runs, 16 outputs are RocksDB's, and one row of the inner join on a foreign key stayed that should have gone. That is a race in Kafka: see below. |
| The scrub | Eight twins are damaged, `verify` runs, and then their first copies go with all nodes | All rows are there. |
| `give-up-bundle` | A head is missing or corrupt in both copies, with one node down or all. So is an earlier bundle. | No reader got fewer rows. It lists just the partitions that are lost. `rebuild` mends those whose log is whole, and refuses the others. |

That row is Kafka's own race. A job on RocksDB alone, which was stopped and given the same input as a backlog, kept the very same row, and one more. By reading, the answer to a delete is dropped as stale if its key has changed again,
and an inner join then sends nothing for a foreign key that is absent. The second run's row, on cfb78abf, has such a history too, though RocksDB did not repeat it. The left join on the same tables was always right.
A first try counted the old job's output after the snapshot as the clone's, and so says nothing.

## The scripts of earlier bugs

29 of the 110 were run, on f0fff064, bbc33685 or 00d922a1. Seven that damage files had nodes without pieces. Three got their triggers in bundles: promises-2, promises-4 and operate-2.

| outcome | scripts |
| --- | --- |
| 25 pass | core-1 to -5, -7 and -8; promises-2; operate-2, -3, -10, -12 and -16; backup-5, -6, -7, -14 and -17; cluster-1, -4 to -8, and -10 |
| 1 failed, and passes since its fix | promises-4 |
| 3 could not tell | promises-1 and core-6 need 1,024 snapshots in a row, and cluster-11 missed its race. |

## Not checked

- Heavy load, floods, and any promise of speed, fairness or memory under pressure. No run had more than six nodes.
- The migration from formats 1 and 2, with tokens or TLS, by the Helm chart, or of more than about 50 partitions. That disk caches stay warm through it.
- A Flink job that runs during the migration. Its Java core did.
- The State Processor API, and Flink 1.20.
- A split with late records beyond their grace, or to more than 8 partitions. The rules `both` and `one`.
- The scrub's daily read and its listing, and that a dropped store's bytes leave within 65 minutes.
- The other 81 scripts of earlier bugs, with all those of Flink and of Streams' stores. The mutants. The recorder's additions and the new scripts are not in this repository.
