# The last check of bundles

A tester who wrote none of the product read the changes since 399d28e0 as they landed, judged the changed tests, recorded what clients sent and got back while nodes failed, and ran the scripts of earlier bugs and the mutants.
[promises](promises.md) has the list, whose lines this check did not renew, and [an earlier check](check-of-format-4.md) the method.
All ran on debug builds, on five to thirteen cores of a machine whose load was 50 to 360. So the loads are light, and no time here is a figure of speed.

**The result.** It reproduced one loss on the frozen code, c0b5f39c. **That loss was the known issue O12,** until [the log of placements](the-log-of-placements.md) ended it. Three recorded runs on a fix found no violation, but [that fix](alternatives/terms-before-planning.patch) then failed four fault tests, and did not land. So the product is that of c0b5f39c. No other run broke a promise.
105 of the 110 scripts pass, and five were not run. 57 of the 104 mutants were run, with all those of bundles and images, and none survived.

## The loss

The fix for an old copy of `cluster/` went by seals, and [its account](bundles.md) named two cases that get past it, by reading. One of them was real, with default settings.
Of three nodes, one is cut off. Another drains, and the third confirms a commit in a slot that it has just been given. Both stop within the lease, so nobody seals the first.
The placement and the leases are replaced by their copies from before, and the first node wakes. It names only the drained node as that slot's source, and the commit has gone back with no error.

`nor_does_one_that_has_missed_only_a_move` shows it. So did real nodes with a lease of 8 s: a task whose log was trimmed found its store empty, and stopped with `Corrupt` for good.

Our guess at a fix was to read the bundles' terms after a lapse. **That was wrong,** since the node need not have lost its lease. A draft of it passed the same recorded run all the same, so one such run says little.
The later fix has every new planner read the terms. On real nodes it reset the placement after each of three such faults. By reading, it has no hole but the one that its author names, a planner that freezes between that check and its swap.
It has a cost, also by reading: a new planner removes no dead node while any member's head cannot be fetched. With more than two buckets, the outage of any one then holds a takeover up.

A second suspicion was wrong too. An old placement beside *current* leases, with a later member's head corrupt in both copies, might pass the rule `KnownLoss`. The leases give that placement away, and no cluster is founded.

## Recorded runs

Real nodes stood behind proxies, and were killed, paused, drained and cut off, as were the owners, storage and the log. Each run had 40 to 100 s of faults. The counts leave out the family's program and the Java client.
A *merge* is main with the last branches, just before they landed. It had [another fix](alternatives/reset-by-terms.patch) for the old copy.

| run | build | nodes | tasks | checks of commits | owners' reads | external reads | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| three zones, and families | b3bcbcd8 | 9 | 36 | 2,600 | 112,046 | 1,756 | none |
| 562 damaged copies of bundles, and `cluster/` deleted | b3bcbcd8 | 6 | 24 | 985 | 48,986 | 2,240 | none |
| races of opens and snapshots, mostly without a log | merge | 5 | 12 | 311 | 11,911 | 677 | none |
| races of opens, flushes and drops | merge | 5 | 12 | 6,297 | 257,109 | 9,791 | none |
| no disk, families, and 1,007 images loaded | merge | 4 | 16 | 8,170 | 339,155 | 5,171 | none |
| **After the freeze:** three zones, and families | c0b5f39c | 9 | 36 | 3,182 | 135,140 | 2,367 | none |
| an old `cluster/` under a sealed sleeper, an old placement, lost seals and damaged copies | c0b5f39c | 4 | 12 | 6,607 | 210,738 | 8,896 | none |
| races of opens and flushes | c0b5f39c | 5 | 12 | 14,593 | 527,969 | 10,885 | none |
| snapshots and restores, with the Java client | c0b5f39c | 6 | 24 | 2,081 | 88,896 | 2,079 | none |
| no disk, families, and 1,049 images loaded | c0b5f39c | 4 | 16 | 4,180 | 183,550 | 4,253 | none |
| storms of restores | c0b5f39c | 4 | 4 | 3,702 | 220,054 | 8,087 | none |
| a rolling restart, in which no request may fail | c0b5f39c | 5 | 24 | 13,381 | 476,722 | 16,695 | none |
| deaths of one node, in which no task may get an error | c0b5f39c | 5 | 24 | 17,318 | 534,108 | 15,746 | none |
| more replicas than the nodes' memory allows | c0b5f39c | 4 | 280 | 3,536 | 146,163 | 4,629 | none |
| an old `cluster/` under a node that has missed only a move | c0b5f39c | 3 | 12 | | | | **the loss above.** The run was ended before its record was checked. |
| the same | the draft | 3 | 12 | 4,433 | 150,329 | 2,905 | none |
| old and lost placements, and an outage of storage | the draft | 5 | 16 | 2,490 | 166,311 | 1,644 | none |
| three zones, and families | the draft | 9 | 36 | 7,089 | 276,697 | 3,162 | none |
| **With the fix that did not land:** an old `cluster/` under a node that has missed only a move, three times | the fix | 3 | 12 | 5,457 | 203,625 | 5,635 | none |
| two buckets, deaths of one node and of all, and old placements | the fix | 5 | 16 | 3,497 | 147,833 | 3,219 | none |
| three zones, and families | the fix | 9 | 36 | 3,546 | 133,370 | 3,263 | none |

The recorder caught each of 15 faults that were planted in a record. A run with 560 tasks was given up before its faults: it had more partitions than the manual allows four nodes of 128 MiB, and `status` said so.

## What the last check had left out

| what | how it was used | result |
| --- | --- | --- |
| Formats 1 and 2 | Four fixtures' buckets, on b3bcbcd8. Three nodes with tokens, TLS and client certificates were killed while they migrated. No job ran. | Every scan and snapshot gives what 30b3ca48 gives, also after a restart. Another job's token is refused. |
| A Flink job during the migration | The old jar, both APIs, tokens and TLS, at 100 records a second. Nodes of c0b5f39c were killed while they migrated. The job failed twice on purpose, and then took the new jar from a savepoint. | None of 14,114 checks was wrong. |
| | The same at 700 and 3,000 a second, on b3bcbcd8 | **No verdict.** Four tries were short of CPU, three of them on the old nodes, where a checkpoint took up to 22 s. One made fewer than six checkpoints in 150 s after the upgrade, and its logs were not kept. |
| `scripts/upgrade` | From 30b3ca48 to c0b5f39c, once | No violation in 1.5 million operations. |
| A dropped store's bytes | 18 of its values were searched for in all objects, on b3bcbcd8. | They left within a minute if their bundles had little else, or all nodes restarted. In bundles that were mostly live, 15 and 18 were still there after 55 minutes, as the design allows. **Those two runs were ended then,** so only a test on a paused clock shows the 65 minutes. |

## The scripts of earlier bugs

Flink's two areas, and most of the backups', ran on b3bcbcd8, and the rest of those that pass on that or on c0b5f39c. The Java code is the same in both, but for a comment.

| outcome | scripts |
| --- | --- |
| 88 pass as they are, on other ports | All of Streams' and of Flink's state, among others. |
| 8 pass on nodes without pieces | core-2, -3 and -4; operate-2, -10 and -16; backup-6 and -14 |
| 4 pass with a trigger for the new format | promises-2 and -4 stall bundles. operate-6 has two corrupt files. backup-20 drops a partition with its snapshots, since no manifest can be corrupt alone. |
| 3 pass with more time for their 1,024 snapshots | promises-1, promises-3 and core-6 took 513 to 701 s. That was before snapshots in a row were hurried. |
| 2 pass at a second try, after one that could not tell | cluster-11 had missed its race, and now pauses the old node. flink-16 had run out of time. |
| 5 were not run | operate-4, -11, -13 and -14 are about the first release, of which no build was at hand. operate-5 gives bad credentials to clients of three clouds, and we had not checked that none then looks beyond loopback. |

## Mutants

All patches applied. `scripts/mutants` itself was not used, since its builds would not have fitted the time. A runner took the same steps on b3bcbcd8, and ran each failing seed without the mutant too. Twelve mutants of bundles shared one build, with a switch for each.

| mutants | run | caught |
| --- | --- | --- |
| bundles, by the simulation | 30 of 30 | All within 49 seeds. The slowest were `delete-after-confirming`, `sweep`, `keep-in-doubt`, `floor` and `orphans-after-claim`. |
| bundles, by a named test, on c0b5f39c | 3 of 3 | All. |
| images | 6 of 6 | All within 14 seeds. |
| other rules | 18 of 25 | All. Not run: 5, 6, 9, 19, 22, and 24 and 25 of families. |
| regressions | 0 of 40 | |

Five were caught by another violation than their patch named, since a seed stops at its first: `claim-first`, `all-sources`, `relist`, `twin` and `look-last`. Each is a direct breach of its rule, so the patches now name those too.
`12-snapshot-has-later-rows` was caught as "good input refused", which is a side effect. Its patch is unchanged, and we did not see it caught as a wrong snapshot.

## Is a guarantee weaker?

The rewritten page promises no less than at 399d28e0. Its exception for Streams names the same six issues. One limit has narrowed: a head that is lost in both copies stops other nodes' slots only if the placement is lost too.

Against 30b3ca48 it is weaker in two places, both for the loss of two objects. Such a loss stops all of a node's slots, where it cost one partition. And a deleted head that no lease has reported undoes a commit without an error, which is the known issue O1.
The page's row says "never reported as absent", and does not name O1 as a limit.

## Changed tests

All were judged by reading.

| change | verdict | why |
| --- | --- | --- |
| 8e91c36c: `PrefetchTest.aJobThatReadsTheNewest…` | **eased** | It wanted every prefetched key to be read. Now each record that finds no prefetch allows 1,000 unread keys, of 2,000 in all, and up to 199 may find none. So it is as strict only in a run in which none does. The bound on the cache's bytes still holds. It guards speed, and no answer. |
| 8e91c36c: `HeldTasksTest.aRecordDoesNotWait…` | accepted | The times and rounds are the same. The old load made the consumer's own lag positive, where Streams waits too. |
| df4b6416: `OffsetsOfAnOpenTest` | accepted | The gate still holds until three opens are under way, and the assertion is the same. |
| b5cd435b: `a_run_that_ranges_keep_missing…` is deleted | accepted, at a price | Its mechanism is gone. No test now bounds the GETs of that kind of range. |
| faf7f6a7: `the_partitions_of_a_bundle_that_is_given_up…` | accepted | A node now runs while the bundle is given up, and so notices later. The test waits for that state within its old limit, and keeps all assertions. The manual says "within seconds". |
| 12716867: the fake clock of `turns` | accepted | The old cases have no preemption, and the same assertions. |
| The simulation waits for a stopped copy's pieces, after seed 6000000000018 | **eased,** and accepted | A primary keeps a stopped copy for five minutes, and so its pieces' bundle. But in every seed with backups, any bundle now gets up to 330 s more to go, as files did already. One that stays still fails. It would be as strict if it waited only after a copy has stopped. |
| Not listed: `SyncPrefetchTest`, `RowKeysTest`, and the command's `backups`, `dev` and `manual` | accepted, stricter | They only gain cases or assertions. |

## Not checked

- Heavy load, floods, and any promise of speed, fairness or memory under pressure. The scheduler's changes in `rpc` and `limits` were not read. No run had more than nine nodes.
- The changes to prefetch, to batched opens and to the split were read, and the first two ran in the scripts. None had a new comparison with RocksDB, and no split was run.
- A running job during the migration from formats 1 and 2. The State Processor API, and Flink 1.20.
- The recorder's additions and the new scripts are not in this repository.
