# The check of every promise, after the review's fixes

Someone who wrote none of the fixes checked [the list of promises](promises.md), which has the verdicts. Every node, worker and
stand-in was a process of its own. Each seed was drawn at random and run once, and every run is here. Fixes were still
landing, so the runs are on several commits. The machine's load was 150 to 260 on 32 cores, so the rates are low: chaos was limited to 30,000 operations a second.

No run lost an update or gave a wrong answer. A second model [repeated the check](#the-check-again-after-the-last-fixes) after the last fixes, and a third [went where they had not](#the-third-check).
[A fourth](#the-fourth-check) and [a fifth](#the-fifth-check-after-the-last-fixes) followed as more fixes landed. [The latest](promises.md#the-twelfth-check) is beside the list.

## The runs

| run | seed | commit | operations or calls | faults | violations |
| --- | --- | --- | --- | --- | --- |
| `chaos --seconds 180` | 1187604344 | `38c6254` | 1,597,275 | 27 | 0 |
| `chaos --seconds 180 --streams` | 1250721770 | `38c6254` | 879,020 | 42 | 0 |
| `chaos --seconds 150 --secure` | 1114364040 | `38c6254` | 1,281,117 | 31 | 0 |
| `chaos --seconds 180 --streams --faults storage_link_is_slow,node_kill,node_stop,task_move,store_drop,worker_kill` | 1294319536 | `38c6254` | 934,462 | 40 | 0 |
| `chaos --seconds 180 --large --tasks 6 --timeout 300s` | 740172930 | `c5da85a` | 2,778,735 | 46 | 0 |
| `chaos --seconds 100 --secure --streams --faults token_replaced,node_kill,node_stop,every_node_wiped,old_primary_wakes_in_a_compaction,storage_slow,storage_stop,idle_tasks_lose_their_primary` | 911477040 | `c5da85a` | 408,240 | 18 | 0 |
| `chaos --seconds 90 --faults node_kill,node_drain_and_join` | 222623223 | `54c2a41` | 661,477 | 37 | 0 |
| `chaos --seconds 120` | 272243494 | `54c2a41` | 1,735,640 | 28 | 0 |
| `chaos --seconds 120` | 1303964526 | `25d9061` | 2,107,382 | 44 | 0 |
| `chaos --seconds 120 --streams --secure` | 591707144 | `25d9061` | 1,641,355 | 40 | 0 |
| `chaos --seconds 90 --faults storage_link_is_slow,node_kill,node_stop,task_move,store_drop` | 1139667517 | `25d9061` | 1,733,735 | 23 | 0 |
| `audit --seconds 120 --rate 800` | 103448068 | `38c6254` | 92,985 | 24 | 0 |
| `audit --seconds 120 --rate 800 processing.guarantee=at_least_once num.standby.replicas=1` | 649355768 | `38c6254` | 41,364 | 23 | 0 |
| the audit and the Java client of `c677d2f`, 150 s. Nodes that restart after the first minute are new | 187768325 | `38c6254` | 622,630 | 32 | 0 |
| `audit --seconds 90 --rate 800 --brokers 3 --import-seconds 30 num.standby.replicas=1` | 1024266898 | `38c6254` | 54,402 | 30 | 0 |
| `audit --seconds 90 --rate 800 --brokers 3 --import-seconds 30 processing.guarantee=at_least_once` | 1187893835 | `c5da85a` | 98,478 | 36 | 0 |
| `audit --seconds 120 --rate 600 --fail-one-commit-in 20 --delay-one-commit-in 100 num.standby.replicas=1` | 177620874 | `c5da85a` | 41,384 | 25 | 0 |
| `audit --seconds 120 --rate 1000 --faults instance_stop processing.guarantee=at_least_once` | 792478016 | `c5da85a` | 193,256 | 6 | 0 |
| `audit --seconds 80 --rate 600 num.standby.replicas=1` | 1528896816 | `c5da85a` | 129,029 | 16 | 0 |
| `audit --seconds 80 --rate 600 group.protocol=streams` | 1890470326 | `c5da85a` | 34,800 | 16 | 0 |
| `audit --seconds 80 --rate 800 num.standby.replicas=1` | 425349161 | `25d9061` | 134,610 | 19 | 0 |
| `audit --seconds 80 --rate 800 processing.guarantee=at_least_once` | 179057188 | `25d9061` | 87,829 | 15 | 0 |
| `audit --seconds 60 --rate 800 --brokers 3 --import-seconds 20` | 1484806212 | `25d9061` | 60,718 | 24 | 0 |
| upgrade from `e916ed7`, 150 s | 170384016 | `38c6254` | 1,872,872 | 15 | 0 |
| upgrade from `c677d2f`, 150 s | 1585287948 | `38c6254` | 991,490 | 15 | 0 |
| upgrade from `e916ed7`, 120 s | 699966134 | `54c2a41` | 1,816,665 | 14 | 0 |
| upgrade from `e916ed7`, 120 s | 1667446272 | `25d9061` | 1,974,093 | 10 | 0, but see below |

In an upgrade, the old version's `chaos --nodes` is the job. Its three nodes are drained and replaced one at a time, and killed and paused in
between. Only those faults are counted. Then all are wiped, the new `verify` checks the old job's stores, and a new job runs.

**An outside recorder** made 43 histories, with 52 minutes of faults, 369,691 commits, 14,280,981 reads of owners and 562,382 external reads. It found no violation.
Two profiles are new: in `link` all nodes share 64 KiB to 1 MiB a second to storage, and in `upgrade` nodes of `c677d2f` are replaced under a new client.
`long` has faults of 70 s, `owners` races of opens and drops, and `repair` damage in the bucket.

| commit | profiles and seeds |
| --- | --- |
| `38c6254` | link 1317954512, upgrade 63157399, owners 152308129, tiny 81364512, long 440315652, repair 841812701, scans 1287555624, default 68917397, rolling 236870259, large 1843826420, deaths 954629668, fast 1645384583, churn 1085025381, rebalance 10925685, sleepy 987770965 |
| `c5da85a` | diskless 1299116405, big 1655606626, hot 91418941, owners 138390335, tiny 65258653, link 646564909, repair 283598764, long 1688067790, upgrade 665773959, long 1257905862, repair 1978069778, deaths 1911027096, rolling 1969247755, default 172817110 |
| `54c2a41` | scans 1980630367, owners 922490587, long 957610578, tiny 726168384, upgrade 897863692 |
| `25d9061` | owners 1796538443, link 1569590826, repair 1474906238, long 746010097, tiny 453601433, rolling 1520876806, upgrade 337563179, scans 880944554, deaths 367521714 |

Its directed cases ran too, but for two steps with long keys that a time limit cut off. So did three new ones. One tries tokens and TLS. Two run for 90 s while nodes are killed, paused and drained:
queues whose heads lie behind up to 400,000 deleted rows, and over 1,600 partitions that are made and dropped beside a job that stays.

## What broke

**A hot set keeps deleted rows (P84).** On nodes with no disk cache, 2 MB were overwritten 30 times, deleted and flushed. No run was left, but the hot
set still had every value. In a second look, so it was in 8 partitions of 8 after 150 s, and the same on `c677d2f`. `HotSetDraft::new` takes a
hot set for recent while few bytes of runs have come after it, and then replaces it with no smaller one. With a disk cache the case passed. It has been [fixed](bugs/hot-set-keeps-deleted-rows.md) since.

**One case ran out of time (P43).** Reading 4,096 keys of 16 KiB in every way, from nodes of 128 MiB with no disk, had not ended after 240 s. Its client
had got an eighth of a core, and the nodes were nearly idle. With more CPU it took 38 s, and 40 s on nodes of `c677d2f`. We put that down to the machine.

**An old node was not admitted again in the middle of an upgrade** (seed 1667446272). The last node of `e916ed7` was paused and lost its lease, and the two new ones
gave the cluster an id. It then stayed out until it was upgraded, [as documented](../docs/upgrading.md), and the run failed for waiting on it. The job had no violation.

Two more failures were the checks' own. The case that moves a task kills a node, and then reported that node's death. And the new case for P108
started a node with no `--advertise`, which was refused for that reason. It passed once that was given.

## What was not reached

- A Rust job on real Kafka, changelogs that are compacted or trimmed, Streams before 4.4, the DSL with its defaults, and going back to RocksDB.
- Hostile callers, overload, and anything near full size.
- The cases that ran on `38c6254` had no disk cache, since a node makes none on a tmpfs unless it is told to.

## The check again, after the last fixes

Someone else, who also wrote none of the fixes, repeated it on `f41cc65`. Two more fixes then landed, of the fence and of hot sets, so a shorter round ran on `8543489`.
Seeds were fresh, and every run that started is here. All shared 12 cores of a busy machine. Runs were added for what had changed last: restores, hot sets, and nodes with no disk.

No run lost an update or gave a wrong answer, and none found a new bug. P84 holds now: on both commits, all 8 partitions gave all their space back.
P1, P9 and P133 are now counted as broken, by known issues and not by a run.

| run | seed | commit | operations or calls | faults | violations |
| --- | --- | --- | --- | --- | --- |
| `chaos --seconds 90 --faults manifest_restored,node_stop` | 910642281 | `f41cc65` | 2,633,459 | 14 | 0 |
| `chaos --seconds 120` | 599012090 | `f41cc65` | 2,770,791 | 28 | 0 |
| `chaos --seconds 90 --streams --faults manifest_restored,node_stop,node_kill,old_owner_wakes,storage_slow,store_drop` | 937118998 | `f41cc65` | 1,817,490 | 21 | 0 |
| `chaos --seconds 120 --streams --secure` | 1267524947 | `f41cc65` | 2,510,922 | 21 | 0 |
| `chaos --seconds 90 --faults storage_link_is_slow,node_kill,node_stop,task_move,store_drop` | 662460478 | `f41cc65` | 1,817,910 | 26 | 0 |
| `chaos --seconds 90 --faults manifest_restored,node_stop,node_kill,old_owner_wakes,store_drop` | 913733852 | `8543489` | 1,945,241 | 22 | 0 |
| `chaos --seconds 120 --streams` | 1938650438 | `8543489` | 1,907,128 | 29 | 0 |
| `audit --seconds 80 --rate 800 num.standby.replicas=1` | 484640127 | `f41cc65` | 237,071 | 18 | 0 |
| `audit --seconds 80 --rate 800 processing.guarantee=at_least_once` | 1261765736 | `f41cc65` | 95,654 | 16 | 0 |
| `audit --seconds 60 --rate 800 --brokers 3 --import-seconds 20` | 1117214905 | `f41cc65` | 125,680 | 24 | 0 |
| `audit --seconds 80 --rate 800 num.standby.replicas=1` | 674680379 | `8543489` | 192,661 | 17 | 0 |
| upgrade from `e916ed7`, 120 s | 1870110976 | `f41cc65` | 1,788,336 | 11 | 0 |
| upgrade from `e916ed7`, 140 s | 877657684 | `f41cc65` | 2,275,946 | 12 | 0, but see below |
| upgrade from `e916ed7`, 140 s | 988116984 | `f41cc65` | 2,242,581 | 10 | 0 |

The recorder made 24 histories, with 389,731 commits and 15,264,771 reads of owners. In those marked \*, the nodes had 128 MiB and no disk.
Those marked † had only restores, pauses, late puts and drops for faults.

| commit | profiles and seeds |
| --- | --- |
| `f41cc65` | owners 1759441518, diskless 1235552127, default\* 1292136156, link 742816186, repair 715174400, churn 1766262876, tiny 1704911108, long 537626244, rolling\* 7015379, rolling 110376338, link\* 1866668444, scans 481265933, deaths\* 173975571, repair† 1929027468, upgrade 356212217, deaths 1906815729 |
| `8543489` | repair 1666630270, diskless 250372176, tiny 1824065597, default\* 1347149358, repair† 554866615, owners 309676637, churn 1298455482, upgrade 1583479302 |

The directed cases of outages, timeouts, commands, settings, access, corruption, deleted rows, space, and stores that come and go all held.

**Three runs did not pass as they were.** Nobody else has reviewed the two changes to the checks.

- **The recorder left a task with no owner** (upgrade 356212217), and reported that it never committed again (P65). While two workers fought over the task, another fault moved it to the second.
  The end of the fight then told that worker to leave it. The record shows that no open of it was called after that, and none was under way. The fight now ends without taking a task from its owner.
  Its other reports (P23) were of the same task, whose tail nobody sent again. With that, the same seed passed, and so did a fresh one (1583479302).
- **`verify` could not finish on a node that had no GETs to spare** (repair 1929027468). That node had 2 MiB for its trees, no disk and 150 GETs a second, and the job used them all. Five times in nine minutes,
  `verify` said to try again, for one partition that had not been restored. We then paused the job and its readers, and it passed within 22 s. So that run was not left alone. Its history had no violation.
  That has been [fixed](bugs/verify-starves-for-gets.md) since.
- **A stricter check of the upgrade was wrong at first** (877657684). After seed 1667446272, the upgrade had been changed to stop waiting for an old node as soon as a new one logged that it gave the cluster an id.
  That was looser than the documents: an old node that is a member stays one and must be ready, and nothing checked that the others stay out. The new check reads the stored placement, and also pauses and
  restarts the last old node. Its first form took an old member for one that had been admitted too late, though it had joined in the very write that gave the id. With that mended (988116984), the old node stayed out all three times.

What the first check did not reach, this one did not either. Nor did its audits have a zombie's late write, and the tests that are expected to fail were read, not run.

## The faults behind the known bugs

Chaos and the audit passed at `c677d2f` with all the review's bugs in it. [The checks](../lab/README.md#running-the-tests) now have what those bugs needed.
Each seed below was drawn at random and run once, and every run is here. The commits are from `9981787` to `0499288`, which the second table has.
The machine's load was 50 to 110 on 32 cores. **No run found a new bug in Tidemark.** One found one in Kafka.

*Moves* is `compare --seconds 30 --on rocksdb,tidemark,rocksdb,tidemark`. In each, 36 to 64 stores were dropped and replayed on the way back. *Side jobs* are the faults
`stores_come_and_go` and `ranges_pass_deleted_rows` beside those of nodes. *Long* runs have 240 s of the long outages, and of killed workers or instances.

| run | seed | events, calls or operations | faults | result |
| --- | --- | --- | --- | --- |
| `compare --seconds 70` | 948386488 | 46,361 | 16 | held, but next to nothing was trimmed (1) |
| `kafka_chaos`, 180 s | 1663961671 | 356,391 | 78 | held |
| moves of 40 s, on three brokers | 1218057352 | 214,978 | 73 | held (1) |
| chaos with side jobs, 90 s | 827784148 | 878,631 | 34 | held |
| `scripts/upgrade` from `e916ed7` | 450911916 | | 3 | the script gave the first new node a wrong flag |
| the same | 461588085 | 2,402,519 | 12 | held |
| moves on 3.9.2 | 1463632566 | 169,532 | 46 | held |
| long `compare` | 303963290 | 105,195 | 19 | held |
| long chaos | 1065563467 | 212,564 | 12 | held |
| long audit | 1387202966 | 62,844 | 24 | held |
| `kafka_chaos`, 300 s | 1228248714 | | | **deleted rows were back** (2) |
| audit, upgrade of the library from `e916ed7` | 1418003640 | | | it did not start: a setting has a new name |
| the same from `c677d2f`, with `at_least_once` | 161158251 | 92,979 | 28 | 20 violations, by a zombie before the first instance was upgraded: [that version's bug](bugs/zombie-overwrites-the-new-owners-rows.md) |
| moves on 4.2.2 | 16018035 | 182,046 | 49 | the same output, but a thread died (3) |
| `scripts/upgrade` from `c677d2f` | 71992470 | 2,455,404 | 12 | held |
| `kafka_chaos`, 300 s | 424163389 | 459,094 | 150 | held |
| audit, upgrade from `e916ed7` with that setting renamed | 128473009 | 292,325 | 23 | every answer was right, but durable offsets fell (4) |
| audit, upgrade from `c677d2f` | 1925586581 | 322,119 | 22 | the same (4) |
| moves on 4.0.2 | 265801937 | 180,495 | 45 | the same output, but 5 threads died (3) |
| moves on 4.1.2 | 129644514 | 198,673 | 40 | the same output, but 14 threads died (3) |
| `compare --seconds 200 --rate 1000 group.protocol=streams` | 1718810061 | | | the job stopped for good (3) |
| audit, upgrade from `e916ed7` with that setting renamed | 1968881470 | 241,002 | 26 | every answer was right, but durable offsets fell (4) |

1. **The check's fault.** It searched for expired records by timestamp, and found transaction markers, which have the clock's time. It now goes by the stores' stream time, and trims some 350,000 offsets in a run of moves.
2. **Kafka's replicas differed.** `delete.retention.ms` was 15 s, and one broker was away for over 20 s. Its files then had 310 live keys of one partition that the other two had deleted and forgotten.
   It became the leader, the store was dropped and replayed after an outage, and the rows were back. That breaks [the first assumption](../docs/guarantees.md), and would for any restore.
   The setting is now 60 s, and a run in which a broker is away for that long is void. The comparison has 90 s on several brokers.
3. **The check's fault.** It trimmed sessions a minute after their retention, but Streams reads them for a segment longer. So the changelog did not cover a store that had been behind, and the client
   stopped as the guide says. The trim now waits for that segment. Kafka itself waits a day, which is less than a segment if sessions are kept for over two days.
4. **Stores were dropped and replayed,** because the earlier library's checkpoints did not count. For a young job of `c677d2f` the guide said so, and the audit now makes that library renew them.
   No checkpoint of `e916ed7` counts, which [the notes for an upgrade](../docs/configuration.md#from-c677d2f-or-e916ed7) did not say. The audit cannot pass from that version.

Someone else has [reviewed these changes](#the-review-of-those-changes). After them:

| run | seed | events, calls or operations | faults | result |
| --- | --- | --- | --- | --- |
| audit, upgrade from `c677d2f` | 1513086154 | 324,916 | 23 | held |
| moves on 4.2.2 | 1732876981 | 173,325 | 47 | held |
| `compare --seconds 150 --rate 1000 group.protocol=streams` | 118787342 | 175,966 | 35 | held |
| moves on 4.0.2 | 1516429856 | 173,980 | 45 | held |
| `kafka_chaos`, 240 s | 193476537 | 248,243 | 104 | held |
| chaos with side jobs, 90 s, with values of 160 bytes and no longer of 16 | 137098186 | 1,352,489 | 18 | held |
| the queue alone, on one node with no disk and storage at 20 to 200 ms | 1526935173 | 16,247 | 3 | held |
| `scripts/upgrade` from `e916ed7` | 1960806101 | 2,210,632 | 13 | held |
| the matrix's `compare` on 4.3.2: moves on three brokers | 771118273 | 334,017 | 65 | held |
| moves on 4.1.2 | 1245929972 | 189,451 | 45 | held |

**That they can fail.**

| run | seed | result |
| --- | --- | --- |
| `compare --seconds 40`, with the library of `c677d2f` | 1647873685 | 7,457 windows were emitted out of order |
| a move to Tidemark and back on 3.9.2, with that library | 511757833 | 5,575 were, and 46 baskets, groups and minutes were wrong |
| `kafka_chaos`, with a client that resumes a store however far it is behind; before (2) and after | 1256630432, 1477976773 | a deleted row was back after the long outage, in both |
| the queue alone, on a node of `c677d2f`, with values of 16 and of 160 bytes | 128026950, 329623334 | **both passed** |

So the queue does not show that version's slow ranges, and neither it, the jobs that come and go, the long outages nor `scripts/upgrade` has been seen to catch a bug.

We then tried a second queue, of 400 rows of 40 KiB, whose 150 deleted rows were passed on wiped nodes with storage at 400 ms. It passed on nodes of `c677d2f` too (128026950, 329623334), so it was not kept.
Two runs before those, one on each build, got no answer for the first queue in 120 s. The machine's load was over 400, and the nodes lost their leases. `crates/node/tests/reads/dead_rows.rs` guards that bug.

### The review of those changes

By a developer who wrote none of them. **One had hidden a bug of ours, and one made a check weaker.**

| change | verdict |
| --- | --- |
| `fcb32acc`: the comparison trims sessions later (3) | **It hid a bug.** Kafka trims as the check did if sessions are kept for over two days, and the job [then stopped](bugs/killed-job-stops-after-a-weekend.md), where RocksDB goes on. That is fixed, and the trim is as it was. |
| `fcb32acc`: the upgraded job renews its checkpoints (4) | It judges as strictly, and every answer had been right before it too. But no run now upgrades a job whose stores must be replayed. The notes for an upgrade have that cost. |
| `3ecba130`: `kafka_chaos` keeps deletes for 60 s (2) | As strict. The outage still outlasts them by 30 s, now comes in every run of over a minute, and caught the planted bug afterwards too. |
| `3ecba130`: the comparison keeps them for 90 s on several brokers | **Weaker,** by reading. The matrix ran only that form, whose job is on RocksDB for about as long, so it would hardly catch a store that resumes beyond a forgotten delete. The matrix now also runs it on one broker, with 30 s. |
| `6d15995b`: the assumption about a broker that returns late | Right. The brokers' own files differed, and any restore from that one has the rows. It is a weaker promise, though. A check of coverage could notice a logged row below the store's offset that the store lacks. That was not built. |
| `79c3b888`: a rehearsal's loop ends by itself | As strict. It ends 10 s after the wait that would fail the test. |
| `842e2194`: `ZombieTest` counts one thread's reads | As strict. That thread makes the replay's and the search's reads, and made all 46 in our run. The verifier's go by the clock. |
| `30a64ea5`: a slow rehearsal | A new test, and the others assert what they did. It fails if the copy ignores its budget. |

Three runs of the comparison with the earlier trim did not finish (1718810061, and 265801937 twice). At a load of 130 to 440 their job did not catch up in time. Stores of sessions were dropped and replayed,
and no open stopped for an operator. Two runs with a planted bug never left RocksDB, for the same reason.
At a load of about 130, and at `f8a1c390`, the moves of 265801937 then held: 187,331 events, 41 faults, and 62 stores dropped and replayed.
Seed 1718810061 was run once more much later, at `74b794ce` and a load of 45 to 135, and held: 217,772 events, 43 faults, 37 stores dropped and replayed, and `verify` passed.

Later changes were read by another developer, who had written none of them:

| change | verdict |
| --- | --- |
| `5f270e4c`, `db108bf1`: the comparison's trim | Stricter. It is again the retention and a minute, as before `fcb32acc`. Of the two seeds that did not finish with it, only one had passed by then. |
| `bb6bca3a`: the matrix compares on one broker too | Stricter, by reading. The run on three brokers is as it was, each run has a folder of its own, and a failure of either fails the cell. We did not run it. |
| `6e68d4c6`: `UndoableStoreTest` arms its fault in the processor | As strict, with the same assertions. The fault now always hits the commit that has the writes. No case aims one at a commit without writes, which it used to hit only by chance. |
| `1f1141af`: the test of loads side by side takes the memory later | As strict. The memory is gone before the first load starts, and the bound is the same. It still fails if loads get no part of the reserve. |

## The third check

A third model, which also wrote none of the code, repeated the runs and wrote cases for what the others had left out: 20 of the 22 unchecked promises, and most of the 23 that
the documents had gained (P148 to P170). Those cases follow the guide and the repair page word for word, on real brokers. Fixes landed meanwhile, so the runs are on five commits.
Seeds were fresh, but for two cases that were mended and run again, and every run is here. The machine's load was 30 to 120.

| run | seed | commit | operations, calls or events | faults | violations |
| --- | --- | --- | --- | --- | --- |
| `chaos --seconds 120` | 252225118 | `9981787` | 2,477,789 | 25 | 0 |
| `chaos --seconds 120 --streams --secure` | 1677616948 | `9981787` | 2,288,605 | 40 | 0 |
| `chaos --seconds 90 --faults storage_link_is_slow,manifest_restored,node_kill,node_stop,task_move,store_drop` | 165616412 | `9981787` | 2,728,034 | 23 | 0 |
| `chaos --seconds 90 --faults stores_come_and_go,ranges_pass_deleted_rows,node_kill,node_stop,every_node_wiped` | 502781916 | `86fc2c7` | 1,906,559 | 34 | 0 |
| `chaos --seconds 90 --faults storage_link_is_slow,manifest_restored,node_kill,node_stop,task_move,store_drop` | 1012898941 | `6cd04c5` | 1,796,169 | 24 | 0 |
| `audit --seconds 80 --rate 800 num.standby.replicas=1` | 535214980 | `9981787` | 280,947 | 17 | 0 |
| `audit --seconds 80 --rate 800 processing.guarantee=at_least_once` | 677259258 | `9981787` | 94,212 | 18 | 0 |
| `audit --seconds 60 --rate 800 --brokers 3 --import-seconds 20` | 139708144 | `9981787` | 187,278 | 24 | 0 |
| `audit --seconds 80 --rate 800 processing.guarantee=at_least_once` | 1337414644 | `86fc2c7` | 90,480 | 19 | 0 |
| `compare --brokers 3 --seconds 40 --on rocksdb,tidemark,rocksdb,tidemark` | 989353473 | `86fc2c7` | 230,246 | 76 | 0 |
| upgrade from `e916ed7`, 120 s | 1759069831 | `9981787` | 1,751,822 | 9 | 0 |
| upgrade from `e916ed7`, 120 s | 1139051711 | `6cd04c5` | 1,897,331 | 9 | 0 |

The recorder made 12 histories, with 143,097 commits and 5,363,622 reads of owners, and found no violation.

| commit | profiles and seeds |
| --- | --- |
| `9981787` | owners 844122690, repair 958425577, tiny 774079504, link 1124188607, upgrade 1909243160, long 1087168935, rolling 285432605, scans 895878531, deaths 487058625, diskless 166013707 |
| `6242736` | owners 470657029 |
| `6cd04c5` | repair 989239657 |

These are the directed cases. A number after `switch` is the version of Streams. Those marked \* failed, and are explained below.

| commit | cases and seeds |
| --- | --- |
| `9981787` | callers 357289662, probes 927305001\*, busy 1851388371, switch39 1623962275\*, new_sentences 355377968, probes 1070914708, credentials 316669463, credentials+no_stderr+slow_target 701811407\*, rust_on_kafka 1189900103\*, imports 1400894505, leaving 318879310, streams_outages 567440418, memory 1349968231\*, unsupported 647433395\*, switch39 1139542685\*, switch43 53679043\*, unsupported 620060844, rust_upgrade 174451935, switch43 945566833, repair_streams 1850839539\*, switch44 594266633, spring 34254109, first_look 1324783012, switch39 1135846514, switch40 35920806, repair_streams 1865283065\*, rust_brokers 775891539, switch41 1020485052, switch42 1972150358, late_records 1296688515\*, room_elsewhere 1887347654, odds_and_ends 727326552, callers 76662343, new_sentences 1437506739, switch_once 350906753, switch_old 1956368220, switch_streams 806917986, access 381819575 |
| `86fc2c7` | streams_outages 1293774546, log_and_settings+outage+timeouts_on_a_live_node+commands, stores_come_and_go 1664701105, queues 398757911, dead_rows+corruption, switch39 1873015281, switch44 1947146641, switch_old 1988847423 |
| `6242736` | rust_on_kafka 8789061\*, memory 496194995\*, switch44 1862100499, streams_outages 476699867, repair_streams 1610765789\*, late_records+late_records_anywhere 1907485656, odds_and_ends 795719168, imports 932617066, leaving 1602650153, probes 799960872, predecessors 827737330, repair_streams 99905913\* |
| `6cd04c5` | memory 722005591\*, switch40 1803119815, probes 1403728927, leaving 1521072874, unsupported 377540671, rust_upgrade 494362570, new_sentences 569908764, repair_streams 99905913, memory 722005591 |
| `6ab927a0` | rust_on_kafka 1789158345 |

### What this check found

- **A Rust job that is started over could skip its input (P152, `rust_on_kafka`).** A position that is written by hand named no changelogs. If those were made anew before the task
  had committed, its next open had empty stores and the old position. It has been [fixed](bugs/position-by-hand-outlives-its-changelogs.md), and the case passes.
- **A Streams instance's caches and tails took over 1.4 times `tidemark.memory.bytes`** while storage was away (P138, `memory`). After [a fix](bugs/caches-and-tails-pass-the-memory.md) they pass it by 3%.
- **A late record after a restart can get another answer than on RocksDB (P130, `late_records`).** RocksDB drops old windows a minute's segment at a time, and then counts from 1. Tidemark still has
  the window and adds to it. That is the fuller answer, but the guide does not list the difference. The case now compares strictly where RocksDB has the window, and `late_records_anywhere` prints the rest.
  It has been [fixed](bugs/late-record-joins-a-window-that-rocksdb-has-dropped.md) since, unless the changelog has lost its last records.

The other failures were the cases' own. A second reader has reviewed three of the mends, as told after this list:

- Three switches missed windows that are emitted on close. The second `switch39` was a control that stayed on RocksDB, and it missed them too, at each restart: with the least retention, a window
  expires as it closes, and only the record cache still has it. With a longer retention every window must come, and does. The control also had its live files deleted, and the comparison caught that.
- `probes` misnamed a property, and `unsupported` had one that Kafka refused first. It and `repair_streams` also wanted other words or another exit code than were promised, and `memory` took its own output for a rebalance.
  It also added two metrics that overlap. It now reads `worker-memory-bytes` against the same bound, which was 17 MB of 12 before the fix.
- `repair_streams` deleted a topic that nothing made anew, and later started its job after `--keep-rows` had lapsed, in 4 s. Once it went back to a RocksDB that lacked files: we think that it had killed the
  instance while Streams was deleting that folder, and it now waits. The keys of the first `credentials` lasted too long to be refreshed.

None of the three hid a bug of ours. With the least retention and the same restarts, the windows emitted on close were RocksDB's, one for one, in five runs with and without the cache.
`tail-bytes` and `cache-bytes` both count the tail's rows, and `worker-memory-bytes` has each once. And a trace showed the stream thread wiping the task's folder 70 ms after the error, its SSTs first.
That job never reaches the client's own delete of old files, which had [the same weakness](bugs/kill-leaves-half-a-rocksdb.md).

The two changes to the checks that [the second check](#the-check-again-after-the-last-fixes) made have now been reviewed. The end of a fight takes a task only from a worker that is not its owner, and
the upgrade asks more than it did. Neither touches how a history is judged.

### Sentences that were made weaker since `c677d2f`

- **Some stock jobs are refused** that used to start (P119): one with `exactly_once_v2` and a RocksDB store with logging off, one with such a store and rack-aware assignment, and one whose changelog has `LogAppendTime`.
- **With transactions, one record or punctuator that writes more than a third of the heap stops the job,** which it does not on RocksDB (P130).
- **"Delete the moved stores' folders"** has an exception, in place of a whole fix (P135). Instances keep "no state" on disk, not "nothing", and punctuators may pass the memory (P138).
- **A task that emits on close scans its store after each move** (P9), and a job with a store with logging off loses the grouping by primary.
- **A missing file** now stops its partition's opens and writes, not only the reads that need it (P88).
- **An upgrade** starts with no hot sets, and a Rust job on Kafka cannot go back (P96).
- **New bounds:** 256 stores in a request, 8 KiB of gRPC headers, and fewer than `max_connections` if memory is short. Prefetch learns no field that lies thousands of bytes into a record.

## The fourth check

A fourth model, which wrote none of the code, put the project's checks, the recorder, its cases and the scripts of the known bugs into one set of runs, and added cases. Fixes were still landing,
so the set ran on three commits. Each seed was drawn at random, though the scripts, the Java tests and most cases use none. The machine's load was 120 to 780 on 32 cores.

Of 295 runs, 269 held, 25 failed, and one was cut off. None lost a row or gave a wrong answer. The table has those that held, of those that ran.

| runs | `6c994329` | `95ccad65` | `c040145f` |
| --- | --- | --- | --- |
| histories | 19 of 19 | 19 of 19 | 19 of 19 |
| chaos | 6 of 6 | 5 of 6 | 5 of 6 |
| audits | 4 of 4 | 5 of 5 | 6 of 6 |
| comparisons with RocksDB | 1 of 2 | 1 of 2 | 2 of 2 |
| `kafka_chaos` | 1 of 1 | 1 of 1 | 1 of 1 |
| upgrades | 2 of 2 | 2 of 2 | 2 of 2 |
| cases | 31 of 42 | 30 of 34 | 38 of 40 |
| a case on an earlier library, as a control | 1 of 2 | | |
| scripts of known bugs | 20 of 20 | 20 of 20 | 20 of 20 |
| groups of the project's Java tests | 2 of 4 | 2 of 4 | 4 of 4 |

These did not hold:

| run | commit | seeds | why |
| --- | --- | --- | --- |
| `streams_purges`, three times, and `ScanTest` | `6c994329` | 552737602, 1441430594, 1402222732 | **A bug.** A record that scans and deletes many rows [never committed](bugs/large-transaction-evicts-its-own-scan.md) (P65, P128). Fixed. |
| `kafka_trims_in_replays`, and `put_back_store_opens` three times | `95ccad65`, and the last on `c040145f` | 843950275, 1137234592, 1219610531, 1248763272 | **A bug.** A store that was put back [could not be opened](bugs/recent-backup-is-taken-for-stale.md) (P65, P66, P166). Fixed. |
| chaos with side jobs | `95ccad65` | 2075296074 | Two queues of 48 MB were not durable within 120 s, at a load of 500 to 780. The seed passed at a load of 130, in a run that is not counted here. It looks like starvation, which was not shown. |
| chaos with side jobs | `c040145f` | 952744846 | One queue was not durable within 120 s. Meanwhile all nodes were wiped, and later a disk cache that had stalled lost its spill. With no fault and no disk it takes 13 s. Not explained further. |
| `flush_age` | `95ccad65` | 715779319 | A write was durable after 3.7 s, where the case allows 3.5, at a load of 510. |
| `OutageTest` | `95ccad65` | | It waited in vain for a read, at a load of 700. |
| `UndoableStoreTest`, twice | `6c994329`, `95ccad65` | | A kept folder was not there. It passed twice alone, in runs that are not counted here. The test's fault could hit a commit without writes, which `6e68d4c6` has mended. |
| the comparison | `95ccad65` | 1090662246 | Cut off with no verdict when the set's 15 minutes were over, at a load of 700. |
| the comparison | `6c994329` | 1909860401 | The tester's fault: the jar was rebuilt under it. |
| `streams_job`, six times | `6c994329` | 60186547, 2077747453, 133087732, 1596694385, 957382497, 1407183104 | The case's faults. Five times Kafka refused its commit interval. Then it took an earlier answer for a read's, and nothing made its deleted topic anew. |
| `access` | `6c994329` | 1777764821 | The case's fault: it expected a monitor's token to allow `Describe`, which needs `read`. |
| `credentials` | `6c994329` | 947037993 | The case's fault: no refresh was due. |
| the control of `streams_purges` | `6c994329` | 70139076 | The case's fault: it wrote 26,000 rows for 25,000. |
| `timeouts` | `c040145f` | 1241061562 | The case's fault: two reads were rightly answered within 2 ms of the signal that froze the nodes. It now waits. |

Apart from these, a run of `scripts/kafka-matrix` on `fee41b42`, at a load of about 180, was stopped after three cells of 3.9.2, which all failed. `import-at_least_once` was a false alarm of the audit, mended in `e70dde21`.
`faults-exactly_once_v2` and `compare-exactly_once_v2` timed out while catching up. That looks like starvation, but was not shown to be.
On `91aaf029`, with nodes of `84b34d63` and a load of 40 to 270, 14 cells ran and all passed. They are those three, the other `library`, `faults` and `audit` cells of 3.9.2, and the `library`, `audit` and `import` cells of 4.4.0.

## The fifth check, after the last fixes

Someone else who wrote none of the code ran that set once more, on `91aaf029`, with fresh seeds and at a load of 30 to 270. **All 98 runs held,** and none was repeated.

| run | seed | operations, calls, events or inputs | faults |
| --- | --- | --- | --- |
| chaos, 100 s | 232368636 | 727,178 | 25 |
| chaos with `--streams --secure`, 100 s | 2002133189 | 584,227 | 28 |
| chaos with restores, late PUTs and a slow link, 70 s | 395804349 | 985,444 | 22 |
| chaos with side jobs, 70 s | 136825249 | 1,269,147 | 8 |
| chaos with copied buckets, new clusters and forged requests, 60 s | 687775140 | 740,508 | 23 |
| chaos with long outages, 150 s | 735313709 | 450,555 | 9 |
| audit with standbys, and commits that fail or are late, 70 s | 2058998769 | 92,266 | 14 |
| audit with `at_least_once`, 70 s | 1525287853 | 67,961 | 14 |
| the same, with only frozen instances and killed nodes | 942722132 | 65,340 | 15 |
| audit with an import, three brokers and `group.protocol=streams`, 60 s | 1562266893 | 39,912 | 24 |
| audit with long outages, 120 s | 808630379 | 18,656 | 12 |
| audit with an upgrade from `c677d2f`, 80 s | 299686908 | 274,242 | 34 |
| comparison on 4.4: Tidemark, RocksDB, Tidemark | 1929713633 | 46,969 | 22 |
| comparison on 3.9.2: RocksDB, Tidemark, RocksDB | 1915337396 | 53,572 | 27 |
| `kafka_chaos`, 150 s | 1055176560 | 208,213 | 39 |
| `scripts/upgrade` from `c677d2f`, 80 s | 1883847435 | 1,378,367 | 8 |
| `scripts/upgrade` from `e916ed7`, 80 s | 1399769656 | 1,526,528 | 7 |

The recorder made 19 histories, with 116,390 commits, 4,287,795 reads of owners and 163 faults. Their profiles and seeds:
big 1272676401, churn 1448200414, deaths 777529625, default 1968422355, diskless 381821968, fast 1257180503, hot 843769492, large 890416652, link 991484500, long 1209921063, owners 1190618719, rebalance 825783044, repair 2131929010, restores 525150004, rolling 410357214, scans 1470881754, sleepy 462971012, tiny 1318622854, upgrade 600334020.

The rest were 38 cases, 20 scripts of known bugs, and four groups of the project's Java tests, 267 in all, whose known issues are expected failures. The cases that had shown the fourth check's two bugs now pass.

The audits ran with `e70dde21`, which a reviewer then found less strict than the check before it: it excused a delete in every input above a killed life's last recorded one.
`2abd4815` limits that to the one next input. These audits were not run again with it.

### What is broken all the same

[The list](promises.md) counts a promise as broken if a known issue breaks it, though no run failed. It is stricter in this than it was. P47 had been given a limit, for an open or a drop
that takes effect after its refusal. The limit is gone, and P47 counts as broken. P171 to P188 are new to the list: the documents already made them.

Testers who were trying to break the last fixes showed four more bugs, which `91aaf029` has and these runs did not meet:

- `import` and `rebuild` [threw away a backup that was set aside](bugs/rebuild-gives-up-a-backup-that-is-set-aside.md), with rows that only it had (P90, P91). Fixed, but for [an empty store](bugs/empty-store-gives-up-a-backup-that-is-set-aside.md).
- So did [a job's open that put a store back](bugs/put-back-forgets-a-backup-that-is-set-aside.md) (P91). Fixed.
- A backup that was taken after an earlier restore [stayed `Corrupt`](bugs/backup-taken-after-a-restore-stays-corrupt.md) if its manifest was put back before its files (P91, P92). Fixed.
- With `at_least_once`, when one task's output times out, another task of the thread [lost an input's write](bugs/failed-output-loses-another-tasks-writes.md) (P121). Fixed, but for a stop just then.

### Once more, on `c183a797`

The same 98 runs were repeated on fresh seeds, with all the fixes named below, at a load of 50 to 200. 96 held. Neither failure was explained then, and the list's verdicts are still those of `91aaf029`.

- **`compare --seconds 15 --rate 250 --on rocksdb,tidemark,rocksdb` on Streams 3.9.2, seed 1553047977: 25 baskets went on from rows that had been deleted.** The run took 422 s, and its changelog keeps deletes for 30 s.
  In the last phase tasks moved between instances on RocksDB, whose folders could be older than that, and RocksDB then keeps such rows. But the output does not say which engine gave a value, and the run's data was not kept. So it might have been ours.
  It has [since been reproduced](bugs/killed-rocksdb-keeps-deleted-rows.md), with that seed and on RocksDB alone: in Streams 3.9 to 4.1, a killed task goes on from where its last restore ended.
- **Chaos with side jobs, seed 2013467293:** a side job's queue had no answer for 120 s. Two earlier runs had such timeouts too, all three on an overloaded machine. [Starved nodes do the same](#the-queue-that-took-over-120-s).

Two runs of the comparison on RocksDB alone, on a quiet machine and with Streams 4.4.0, had no violation. That version does not have the bug.

A reviewer found the audit's checker, as of `2abd4815`, still less strict than before `e70dde21`: it excuses a delete in the one input after a life's last recorded one, whether or not that life was killed.
Both changes to the checker have since been undone. A life now records each delete before it makes it, so nothing needs an excuse.

### The queue that took over 120 s

Was it slow, or stuck? We pinned all three nodes of `74b794ce` to one core, beside busy loops, and asked `status` for the queue's offsets every few seconds. The runs were `chaos --rate 12000` for 40 or 60 s, with a `--timeout` of 400 or 900 s.
Their faults were `ranges_pass_deleted_rows`, `every_node_wiped`, `node_kill`, `node_stop`, `disk_full` and `disk_corrupt`, and in the last run `disk_stale`. Other work shared that core. These are all the runs.

| busy loops | seed | each queue's whole life, s | violations |
| --- | --- | --- | --- |
| 0 | 952744846 | 57, 43 | none |
| 3 | 952744846 | 65, 46 | none |
| 10 | 952744846 | 108, **175** | none |
| 25 | 2013467293 | **187**, 123 | none |
| 50 | 2075296074 | **455** | none |

**It was slow.** Every queue ended with no help, and took longer the less CPU the nodes had. Each of the bold ones spent over 120 s on its first commit, as in the failed runs. Three things make that look like a stall:

- That commit is one segment of 48 MB, in about 3,400 files of chaos's 16 KiB. A segment applies whole, so the offsets stay at 0 until all of it has come. A primary that dies takes the parts with it.
- A starved disk cache misses its deadlines, and the primary then takes its spill for lost. With 10 loops the segment was applied at 120 s, lost, and durable at 176 s. With 50 it was lost at 155 s, and durable at 257 s.
- "There was no answer" is what chaos prints if its first attempt has not ended. That includes the wait for the flush, which has no timeout.

Neither spill was lost twice, since the second attempt does not use the disk cache. `a_segment_that_takes_minutes_becomes_durable_on_a_disk_that_loses_every_spill` tests that.
After the first commit the durable offset only rose: with 50 loops to 300,001, 357,789, 373,602, 418,034 and 466,721, at 257, 268, 306, 351 and 391 s. That run's check for orphans, which verifies every file, then took 10 minutes.

The failed runs' data is gone, so this shows that starvation is enough, and not that they had no other cause. Nothing was changed, and chaos keeps its 120 s.

### What the last two checks did not reach

- **Fixes that landed after `91aaf029`.** A few small ones did: for a node's memory with very many files, the Java client's caches, a failed output with `at_least_once`, and restores of a manifest that was set aside. They have their own tests.
- **The full size and rate** (P11, P13, P167), and any real cloud. Chaos was limited to 12,000 operations a second, and the Streams jobs to 600 records.
- **Spring Boot, and Streams 4.0 to 4.3.** The third check had them. The matrix was not run to its end.
- **A zombie's record that the broker takes,** in the fifth check: its audit of frozen instances had no late write. `ZombieTest` has them.
- **P62, P151 and P165** keep the third check's verdicts. P148, P160, P173, P174, P177 and P179 were reached only by the project's Java tests. The list names the promises that nothing checked.

## The sixth check

A new tester, who wrote none of the code, built the set anew from the outside recorder. It added faults of only some requests to storage, narrow links, and cases on a real broker. Its checker caught all 12 violations that were planted.
On `74b794ce` and the commits just after, 129 runs held, and three cases showed bugs: [a commit that missed a mended store](bugs/last-commit-misses-a-mended-store.md), [a blocked commit that was fenced](bugs/blocked-commit-is-fenced.md),
and [segments that timed each other out](bugs/segments-time-each-other-out.md). Eight more failed through the set's own faults, and were run again on new seeds once those were mended.
One mend made every owner write and flush at the end. A reviewer found that less strict, so now only an owner with no tail does so, and only for a store that is dropped.

The whole set then ran once on `6617277d`, on fresh seeds and at a load of 85 to 160. **All 105 runs held,** and none was repeated.

| run | seed | operations, calls or inputs | faults |
| --- | --- | --- | --- |
| chaos | 1877208729 | 860,247 | 26 |
| chaos with `--streams --secure` | 270150228 | 884,113 | 27 |
| chaos with restores | 1656023733 | 1,070,510 | 19 |
| chaos with side jobs | 534264006 | 946,961 | 17 |
| chaos with copied buckets | 1076039699 | 777,447 | 44 |
| chaos with long outages | 1582308872 | 309,711 | 7 |
| audit with `exactly_once_v2` | 1169667904 | 118,200 | |
| audit with `at_least_once` | 331967590 | 144,202 | |
| audit with an import | 48792562 | 65,643 | |
| audit with long outages | 627092692 | 14,589 | |
| the comparison | 886485962 | 55,880 | |
| `kafka_chaos` | 1014601159 | 326,358 | |
| `scripts/upgrade` from `c677d2f`, the old job | 1565701198 | 1,231,728 | 34 |
| `scripts/upgrade` from `e916ed7`, the old job | 110117561 | 1,293,083 | 41 |

The recorder made 28 histories, with 270,868 commits, 10,296,490 reads of owners and 445 faults. The rest were the planted violations, 42 cases and 20 scripts of known bugs.

It reaches 144 promises. The others, most of them Kafka Streams', keep their earlier verdicts. It did not have the few fixes after `6617277d`, the full size, or an audit across an upgrade.

### The matrix

`scripts/kafka-matrix` ran in two parts, three or four cells at once on 10 cores. That is under half of the cores that it gives a cell by default. No cell was repeated on the same commit.

- **On `74b794ce`,** Kafka 3.9 to 4.2 and the first cells of 4.3: 35 passed. One failed, on [a transaction that a broker had made hang](bugs/broker-rebuilds-a-hanging-transaction.md).
- **On `c6b6e70f`,** Kafka 4.3 and 4.4, and Spring Boot: 31 passed. **Two cells of `faults-at_least_once` timed out,** with the classic protocol on 4.3.2 and 4.4.0. The one with the streams protocol on 4.4.0 was as slow, and was stopped with no verdict.

Those jobs were not stuck, and no output was compared. That test fails one send in 8,000, and commits once a second. Since [each failed send](bugs/failed-output-loses-another-tasks-writes.md) costs all of a thread's tasks their input
since the last commit, a job with a backlog throws most of its work away: on 4.4.0 it gave its tasks up 266 times in under six minutes. A thread now [commits sooner after such a failure](bugs/failed-sends-make-a-backlog-start-over.md).

On `5dc4de1c` those three cells then passed, in 343, 283 and 625 s, and so did `4.4.0-faults-exactly_once_v2-classic`. Each ran once, two at a time on 6 cores, at a load of 70 to 130.
The last of the three threw away 7% of its work, and was slow because each failed send still costs a rebalance. Its comparison with RocksDB then took nearly four minutes, and that wait ends at five.

## The seventh check

A new tester ran that set on `0a5280e0`, where all 105 runs held. It then added 41 runs: for promises that nothing had reached, for five known issues, and for its own finds.
A few of those first failed or missed their trigger through their own faults, and were mended. It found six bugs, none of which lost data:

- An idle owner's last commit [never reached the store](bugs/failed-owner-keeps-its-last-commit.md) if the one node that it knew came back late. Nor did it after an outage of the log during a large transaction.
- Nor after [a drop that was undone](bugs/last-commit-misses-a-drop-that-is-undone.md) over a minute later.
- A node that lost one of its buckets [kept its tasks](bugs/node-that-loses-one-bucket-keeps-its-tasks.md).
- An outage of one bucket [cost healthy nodes their membership](bugs/outage-of-one-bucket-revokes-healthy-nodes.md).
- A token that was [replaced while a connection stalled](bugs/token-replaced-during-a-handshake-is-denied.md) ended a job.

After the fixes, another tester ran all 146 once on `0691778f`, on fresh seeds and at a load of 85 to 130. **143 held, and three failed on known issues.** None was repeated, changed or left out.

| run | seed | operations, calls, events or inputs | faults |
| --- | --- | --- | --- |
| chaos | 266579988 | 1,150,913 | 29 |
| chaos with `--streams --secure` | 1131992390 | 996,296 | 27 |
| chaos with restores | 1502540126 | 845,992 | 19 |
| chaos with side jobs | 1086149091 | 1,111,824 | 17 |
| chaos with copied buckets | 1683882505 | 824,879 | 38 |
| chaos with long outages | 315905123 | 626,761, and 150 too old to check | 6 |
| audit with `exactly_once_v2` | 1690587662 | 121,163 | 15 |
| audit with `at_least_once` | 2115404862 | 139,964 | 15 |
| audit with an import | 1806199565 | 44,696 | 24 |
| audit with long outages | 1868606351 | 14,776 | 14 |
| the comparison | 1877261239 | 51,063 | 27 |
| `kafka_chaos` | 1243071239 | 172,405 | |
| `scripts/upgrade` from `c677d2f`, the old job | 1641374058 | 1,154,945 | 42 |
| `scripts/upgrade` from `e916ed7`, the old job | 430689174 | 1,246,415 | 38 |

The recorder made 29 histories, with 280,695 commits, 10,972,372 reads of owners and 464 faults. Their profiles and seeds:
big 1956003393, churn 2114965273, deaths 1853469580, default 1268852856, diskless 525958189, fast 1603931436, five-nodes 1772648752, flaky 1837442025, hot 557030353, large 682755880, long 1717164159, orphans 255242093, owners 955293706, rebalance 230914169, repair 116933385, restores 1141320862, rolling 985164056, scans 245023998, sleepy 1898486505, stripes 554616580, tiny 1331853544, two-nodes 1050848864, weather-churn 903710448, weather-default 244483786, weather-diskless 1043212775, weather-fast 479817450, weather-owners 92453523, weather-repair 660442032, weather-tiny 587279310.

In one more, with seed 1699548994, its checker caught all 12 violations that were planted. The rest were 82 cases and 20 scripts of known bugs.

### The three failures

Each is a case that aims at one of the README's known issues, and showed just that.

| promise | seed | what happened |
| --- | --- | --- |
| P145 | 1218964154 | A changelog's log compaction was hurried while its store was behind, and [that was undone](bugs/settings-changed-back-hide-a-forgotten-delete.md) before the next open. All 50 deleted rows were back. |
| P64 | 476465429 | One node's uploads of files failed, while it renewed its lease. 60 s later it [still had its 8 tasks](bugs/node-that-loses-one-bucket-keeps-its-tasks.md#what-is-left), and an open waited. SIGTERM moved them in 5 s. |
| P47 | 363835342 | A drop was refused with `in_doubt`, and [took effect](bugs/drop-that-says-try-again-deletes-the-rows.md). |

### What is fixed, and what is broken

The second of those is what is left of the six bugs. Their other seven cases now pass. So do those of [a restored tombstone](bugs/backup-of-a-dropped-store-skips-a-trimmed-log.md) and of [a very late PUT](bugs/very-late-put-leaves-an-orphan.md), so P83 and P84 hold again.
The case of large rows and a flood passed too, at 114 of 128 MiB, where it had reached 136. But [a harder flood](bugs/large-rows-and-a-flood-pass-memory.md#what-was-left) still passes the limit, and P78 stays broken.

[The list](promises.md) now has 159 promises that held, 27 that are broken and 2 that were not checked. Nine were reached for the first time, and held.
Nine are newly broken, by the README's known issues: P23, P43, P64, P91, P103, P115, P120, P144 and P152. A run showed only P64. P23 and P91 are broken by the issue that breaks P155, which the sixth check counted against that one alone.

### What it did not reach

- **23 promises.** P11 and P13 need machines of their own. These keep their earlier verdicts: P132 to P139, P146, P148, P151, P159, P160, P162, P164, P165, P173, P174 and P177 to P179.
- **Fixes that landed after `0691778f`,** but for [a smaller run](#the-other-checks). They have their own tests.
- **Most known issues,** and most fixes since the sixth check to how either client uses Kafka. No run aims at a request that reaches a broker late, or at a Rust job whose stores are added or removed.
- **Any Streams but 4.4.0,** Spring Boot, or an audit across an upgrade. The audit with `at_least_once` had no late write of a zombie.
- **The full size and rate,** and any real cloud. Chaos was limited to 12,000 operations a second, and the Streams jobs to 500 records.

### The other checks

- **The review's cases.** All 69 that run by a script on a shared machine passed: those in Java on `2100a75d`, and the others on `58da8189`. Three more are by hand, and have tests in the project.
  The two of a collapse want 8 quiet cores. At a load of over 100, on `7cf1244b`, `collapse-1` was not steady before its pause, and `collapse-3` failed: it ended 13.7 s behind, where 10 is allowed, and one node was missing from its last sample.
  We did not keep that run's data. On a machine that ran nothing else both passed on `44a2c0dd`, and so did `collapse-3` with a second seed.
- **The simulation.** 21,000 fresh seeds passed on `58da8189`: 7,000 each from 5100000, 1000051000000 and 2000051000000.
- **The matrix.** All 66 cells ran once: those with `exactly_once_v2` on `11f39a70`, and the others on `78f43f5d`. **65 passed.** `3.9.2-compare-exactly_once_v2-classic` failed, since [a broker tore a transaction](bugs/broker-tears-a-transaction.md), and was not run again.
  After the last fix in Java, 24 cells ran on `b8b8d00b`, and all passed: the faults and the audit with `at_least_once` on every version, and on 3.9.2 and 4.4.0 also those with `exactly_once_v2`, and the library.
- **The mutants.** All 48 were caught on `2a3aa35b`.
- **After the last fixes.** Another tester ran 27 of the set once more on `2a3aa35b`, on fresh seeds, and all held: six of chaos, four audits, `kafka_chaos`, 13 cases on a real broker, and three with striped storage.
  Only one change of behaviour came later, to the timeout of heartbeats where leases differ.

Each batch of fixes then had a new tester, who reran its first cases and tried to break it. Nearly each found something, and most of that had been caused by the fix. These leads had no time:

- With `at_least_once`, a record that is too large, written in `close` under a handler that goes on, also drops that task's other rows from `close`. A tester saw that once, and RocksDB kept them.
- With `at_least_once`, a `close` that throws in a thread's last task may leave its store behind its log. That is by reading.
- With `at_least_once`, the flush before a thread leaves its group is not repeated for a split batch. And if `close` writes several rows to a cache that forwards, only the first may be logged. Both are by reading.
- A Rust task whose topics are mirrored to another cluster may lose its position, if log compaction has left its changelogs no record. That is by reading.
- A longer `--lease` does not help if each PUT takes over 3 s, which is when storage gives an attempt up. A tester saw that with striped storage.
- Heartbeats to striped storage were not tried under heavy uploads, or in a cluster of mixed builds.

## The eighth check

It covers what is new since 0.1.0: the format, snapshots, slow and unreachable nodes, held commits and the owner's filter. The checker wrote none of that code.
A first round ran while the work was landing, and a second on `e90e5e7e`, with fresh seeds. The load was 40 to 210 on 32 cores. **No run lost an update, gave a wrong answer or deleted a needed file.**

The recorder has a second job now, with and without a log. It takes, marks, reads, opens and releases snapshots, changes retentions, drops stores and leaves zombies, and compares
every answer with a model. It caught snapshots whose models were falsified, and the first job's checker caught its 12 planted violations. It was not tried on a mutant of the product.
There is also a load of gets that mostly find nothing, and the external readers now leave each task alone for 27 s at a time, so that commits are held.

| on `e90e5e7e` | seeds | size | result |
| --- | --- | --- | --- |
| 13 histories | 7701 to 7711, 7720, and 7701 with one kind of fault | 194 faults, 183,421 commits, 11 million reads of owners, 6,932 snapshots, 1,167 stores read whole after an open without a log, 1.8 million filtered gets and prefetches, 1,136 relayed requests | 12 held. 7703 met find 1. Both runs of 7701 stalled, as in find 2 |
| chaos: plain, with `--streams --secure`, and with half-working nodes | 7714, 7715, 7712 | 8.7 million operations, 66 faults | held. Of the half-working faults only hanging GETs, hanging uploads and stutters came up |
| the audit: `exactly_once_v2`, `at_least_once`, and with nodes that are slow or that the Java client cannot reach | 7716, 7718, 7717 | 885,300 calls, 957 relayed requests | held |
| the comparison | 7719 | 17 faults | held |
| `scripts/upgrade` from 0.1.0 | 7713 | 3.0 million operations, 66 faults | held |
| the simulation | 14,500 plain, 2,000 of streams, 2,000 with trims, 600 with snapshots, 600 with filters, 300 with slow nodes. Each range begins at 770000000 above its first seed, and the plain one has two gaps | 20,000 seeds | 2 failed: finds 3 and 4 |
| `scripts/mutants` | | 56 patches | all caught |
| 23 cases | | | 20 held, and one met find 1. Two were wrong in one line each: `moves` blames a node that it has killed itself, and `commands` wanted `--lease` for a placement that needs no reset |

On `e0c4e526`, which mends find 1, history 7703, the two cases of the format and `scripts/upgrade` with seed 7721 held. Nothing else ran there.

The first round had 12 histories with 9,162 snapshots, four chaos runs, two audits, one upgrade and 800 seeds, on builds from `3a80ae53` to `0b7d96a5`. Three of its chaos runs failed, on find 2.
One more audit never began, since its broker lacked a setting.

### What the eighth check found

1. **For a second after `raise-format`, a snapshot or an open without a log was refused,** with the advice to run that command. The first fix made nodes look for the marker before they refuse, but the
   refusal was the client's, from a `Description`. Now the command has every node read the placement. Mended.
2. **A slow node can keep its tasks for over a minute.** Chaos's `node_is_starved` failed in three runs of seed 7641. In the first the node had its verdict, and its swap did not end; a swap now waits 10 s for a standby to get warm.
   It failed again after that fix, with no verdict in 60 s. The recorder saw the same with storage that takes 0.8 s, where the verdict came after 73 s. With its lease of 1 s, that node's tasks could not be opened meanwhile.
   Both times the fault began as another node recovered. A node is excused while slots move, with no bound, which is the likely cause. That was not confirmed. Open.
3. **An orphan stays,** in seed 1000770000385. A former primary that is cut off from storage gets an upload through as the cut ends, and exits. The new primary's next scan is not due, and the partition falls idle. Open.
4. **A false `Corrupt`,** in seed 770040134. An empty manifest is restored, later a newer one, and the log is trimmed to that. The primary still holds the empty one, and refuses the open without reading the manifest again. Open.

Finds 3 and 4 are in code that 0.1.0 has too, but the seeds were not compared on it: probes have changed the story of every seed.

### The tests that were changed

| change | verdict |
| --- | --- |
| The simulation's oracle knows the files of snapshots and of predecessors. It and chaos unwrap relays. | Stricter. |
| The checks for silence leave out probes. | As strict for partitions. Nothing there bounds the probes. |
| The checker of requests passes over the job without a log. | As strict for the first job. The second is judged by its rows, snapshots and files, and not by its segments. |
| Mutant 9, `make_old`, `assert_settled`, and the import's test with `--store`. | As strict. |
| The test of earlier buckets requires that no hot set is loaded only for the oldest. | As strict: that was its only fixture. |
| `scripts/upgrade` raises the format, loses the placement, and accepts exit code 8 from `verify`. | Stricter. 8 was 0 before. Each mix of versions now gets a sixth of the run, where it had a fifth. |
| `UnloggedStoresTest` plants `offsets.properties` in place of `CURRENT`. | As strict: it is the note that 0.1.0 writes before a kill too. |
| The tests of half-working nodes were loosened before they landed: five rounds of stutter for four, 30 s for 25, and a rebalance to 80%. | No earlier test is weaker. But five rounds are 13 s, so that test does not hold the target of 10 s. |
| The mock that takes one write a second limits only leases. | **Weaker.** It no longer covers the probe at the start, or manifests. Behind a proxy that limits every object, three nodes passed a checked load, but took 40 s to start, and one was once held to be slow. |
| The Java core's tests, after its reads became futures. | As strict, in the part that was read. One was deleted with the code for nodes before 0.1.0, which are now refused. |

Probes draw random numbers, so the seeds that once failed no longer replay their stories. Their tests and mutants still guard those bugs, where they have one.

### What the eighth check did not reach

- A Rust job on Kafka: `kafka_chaos`, `position` and `upgrade`. Three brokers, an import under the audit, and an upgrade of the Java library.
- The Streams job's new stops, and everything that needs an address beyond loopback.
- Snapshots with restored or corrupt manifests, or with tokens, on real processes. A slow disk, and a cache on FUSE.
- The recorder's profiles `big`, `large`, `hot`, `long` and `rebalance`, its cases of budgets, dead rows and limits, and chaos's long outages. Hostile callers, overload, and real cloud storage.

### The matrix beside the eighth check

**It has not passed as a whole.** No cell gave a wrong output. Every failure was a wait that ran out while the machine's load was over 100.

| commit | cells | result |
| --- | --- | --- |
| `ec604458` | the 27 of Kafka 3.9, 4.4 and Spring Boot | 24 passed. In three `faults` cells of 4.4.0, the reference job on RocksDB did not finish. |
| `f0c04606` | four of 4.0.2, and then it was stopped at a load of 240 | Three passed. `compare` did not catch up, as its transactions kept timing out. |
| `d47bcb9f` | 64 of the 66; the two `compare` cells of 4.4.0 were stopped with no verdict | 61 passed, the four above among them. Three failed. |

The three that failed on `d47bcb9f`:

- `3.9.2-faults-at_least_once-classic`: each failed send costs a rebalance, and the job did not catch up. To look for a regression, the cell then ran on `e90e5e7e` and on 0.1.0 at once. Both passed, in 210 and 376 s.
- `4.0.2-faults-exactly_once_v2-classic`: the reference job on RocksDB did not finish. At a load of 35 it passed on `e90e5e7e` in 133 s.
- `3.9.2-compare-exactly_once_v2-classic`: the job did not catch up on Tidemark. The stretch on RocksDB before that had taken about five minutes too. At a load of 35 its half with three brokers passed on `e90e5e7e`, and the other half was stopped.

The first guess was that RocksDB waited for a busy disk. That was wrong: it failed the same way with its folders in memory. So give the matrix a machine of its own.

## The ninth check

It covers packed reads, the new Java client, zones and restarts in place, filling, backups and clones, and Flink. The checker wrote none of that code. [Earlier checks](promise-check.md) have their own file.
A first round ran while the work was landing, and a second on `a0262364`. The load was 35 to 400 on 32 cores. **No run on Tidemark lost an update or gave a wrong answer.** A clone that is moved to RocksDB gives wrong ones.

The recorder now reads through `read_all` too. It loses zones, strikes a second node while one is away, and takes backups and restores them under other faults. Its checker caught its 12 planted violations.
The job of sequences was not shown to fail on a planted mistake.

| on `a0262364` | seeds | size | result |
| --- | --- | --- | --- |
| 12 histories | 9201 to 9209, 9234, and 7701 and 9111, which had failed before | 191 faults, 200,239 commits, 8.6 million reads of owners, 28,337 calls of `read_all` for several tasks, 3,326 snapshots, 8 backups, 15 restores | held. In 9234 the nodes and then the workers were upgraded from 0.1.0 |
| chaos: zones and restarts, plain, `--streams --secure`, and half-working nodes | 9210, 9212, 9213, and 7641, which had failed before | 10.1 million operations, 123 faults | held |
| the audit: `exactly_once_v2`, `--upgrade-from` 0.1.0, `at_least_once`, and with nodes that Java cannot reach | 9216, 9217, 9218, 9220 | 1.7 million calls | held |
| the comparison, twice from RocksDB to Tidemark | 9219 | 52 faults | held |
| `scripts/upgrade` from 0.1.0 | 9211 | 2.9 million operations, 72 faults | held |
| sequences, with the operator's commands while nodes, the job or the command were killed or paused | 9106, 9221, 9233 | 56 snapshots, 14 backups, 12 restores, 26 clone commands. Each clone then ran | held, also for a clone of a clone, and after the loss of the whole bucket |
| sequences, on two instances that leave, die and freeze | 9230, 9231, 9235 | 46 faults. Two jobs were always behind, and one had mostly absent keys and 3 MB of memory | held |
| Flink's audit, and its variant with retained checkpoints | 9222, 9232 | 16 faults and moves, and 6 checks of every count | held |
| the simulation | 15,300 plain, 1,500 of streams, 1,500 with trims, 600 with backups, 400 with snapshots, 400 with filters, 300 with slow nodes. Each range begins at 920000000 above its first seed | 20,000 seeds | 1 failed: find 6 |
| `scripts/mutants` | | 54 of the 60 patches, with all 20 that break a rule | all caught. There was no time for `circuit-breaker-wakes-at-random`, `hot-set-revives-unreached-row`, `late-answer-becomes-floor`, `one-orphan-scan-after-claim`, `unsorted-rows-stop-node`, `verify-while-store-is-replaced` |
| 16 cases | | | 14 held. `backups` met find 4, and `rejoin` find 5 |

The first round ran on builds from `dbafacd5` to `403a5b4a`. It had six histories, three chaos runs, three audits, the comparison, an upgrade, Flink's audit, one run of sequences, seven cases and 600 seeds with backups. It met finds 1, 2 and 4.
Two of the checker's new cases were changed after it. One had asked for an expiry just after all nodes were killed, against the stated limit. The other now lets a new cluster run for 130 s before it notes the roles.

### What the ninth check found

1. **A `restore --from` that was stopped timed out whenever it was run again,** also on a node of 128 MiB. The stopped command's requests still waited for buffers, and then held them for files that never came. Mended.
2. **A snapshot that had been confirmed was listed as incomplete, to expire in an hour.** The job had been killed during `snapshot create`, and four partitions had a second snapshot of that name. The complete one was still there. Mended.
3. **A clone that goes back to RocksDB counts from nothing, with no error.** This was known, and now has a test that is expected to fail: `aCloneThatGoesBackToRocksDbLacksItsFirstRows`. Open.
4. **A backup succeeds although a file that it shares with an earlier one has been damaged since.** It cannot be restored. The manual now says that shared files are checked by size.
   And after a restore over corrupt files, `verify` still fails for the cluster's own snapshot, which names those files.
5. **A node without a `--cache-dir` gets back 7 to 32% of its replicas after a restart.** In the eighth check it got 57 to 70%. SIGTERM empties such a node's cache anyway. But no slots are reserved at format 1 either, so an upgrade from 0.1.0 probably copies more. That was not measured.
6. **Seed 9000920000111 fails with "idle partitions make requests".** The last of those are the second deletes, six minutes after PUTs that were in doubt. The oracle waits only 150 s for silence. The seed still fails.
7. **A drop with snapshots ended with `Fenced` if the partition moved meanwhile.** The CI's chaos found this, and not the check. It is mended in `9eef8069`, with no directed test. The fix was read, and looks right.

### The tests that were changed before the ninth check

| change | verdict |
| --- | --- |
| The seed of the false `Corrupt` became a directed test. | Stricter: the bug is mended, and the test must pass. |
| The seed of the orphan became a directed test that waits 15 minutes. | **Weaker.** The simulation allowed 150 s, and the product has not changed. The test puts the file there itself. The oracle keeps its 150 s, so another seed can fail the same way. |
| Two tests of a new standby's share of the GETs were removed. | The rule is gone. Their successor is as strict about `--fill-rate`, and about one GET a file. |
| Two tests of a standby with a full disk were removed. | As strict together with `handovers.rs`: a drain now waits 45 s for such a node, and not 4. |
| `a_standby_that_joins_during_a_compaction_…` sets a fill rate. | As strict. Its assertions are the same. |
| `a_file_that_a_compaction_replaced_…` has 27 flushes for 9. | As strict. That is only its setup. |
| `without_a_backlog_the_rate_follows_the_flushes` | Stricter: within 0.1 of the ratio, where it was 0.5. |
| The disk tests' `insert` closes the file. | As strict for a file that is opened anew. They do not cut short a new file that is still open, but the histories do. |
| The filter's model indexes all writes after each step. | **Weaker:** no read of it met a write that was not indexed. `a_filter_hides_no_write_before_it_is_indexed_or_after_it_is_flushed` now does. It fails if `get` does not index, or if indexing skips the filter. |
| `no_verdict_gives_a_task_two_writers_…` bounds stalls at 2 s. | As strict overall. It allows 2 s at the one moment when it allowed none, but covers all the time after that too. |
| `a_move_for_balance_never_goes_ahead_cold` | Stricter. |
| `a_node_that_restarts_gets_back_the_slots_…` became two tests. | Stricter for nodes with a `--cache-dir`: 100% and 95%, for 90%. **Nothing is left for other nodes:** see find 5. |
| New tests of restarts and lost zones allow copies after a kill. | Weaker than when they landed, since a dead node is now replaced at once. No earlier test is. |
| The oracle of snapshots lets one with a lifetime go or come back, and waits 330 s more for orphans. | As strict on the earlier kinds of seed. With backups it would miss a snapshot that expires too early. |
| The simulation has two more faults. It and chaos unpack reads. Hostile callers send one more kind of frame. | As strict or stricter. The test of the fallback to gRPC went with that code. |
| Java: the setups of `aTaskThatStayedBehind…` and `aCancelledBatchIsNotSentAgain`, `ScriptedNode` on frames, and `DirectMemoryTest`. | As strict. |
| Java's `TestOwner` repeats an open that is fenced, up to four times. | **A little weaker.** A needless `Fenced` at an open no longer fails those tests. |
| Flink's audit waits five checkpoints after each fault. | It is new. No fault meets a job that has just recovered, or a sweep. |
| The default disk cache's test waits for a file with bytes. | As strict. |
| The benchmark's `is_steady` | The same conditions, in two functions. |
| The benchmark's worker loop | It eases nothing. The tick, the arrivals and the batches are the same, and a read still counts from when its payment was due. `node_reads` now takes the reads that asked a node, and not all that waited. |
| The benchmark drains a node by request, restarts it in place, and starts once all nodes have their slots. | No target is eased. But `rolling-restart` now copies far less, so its earlier figures are of other work. |

**The manual's rewrite dropped no promise.** Every row of the earlier guarantees is in the new page or in [the lab's](../lab/README.md), though many limits are now only there. The other pages were compared only by their sentences with "never" and the like.
Later changes narrowed P48, P75, P131 and P187, and a reader that names no offset may now miss a Java task's last second too.

### What the ninth check did not reach

- A Rust job on Kafka, and its clones. Three brokers, an import, and any Kafka but the default version.
- Backups of over 550 MiB, or of Flink's stores. A clone with `at_least_once` under faults. A restore on a log that is compacted past its snapshot.
- Flink's SQL, TTLs and serializers, a job with a fixed id, and network partitions between Flink and the nodes.
- Handles with a wrong token, malformed frames, and the Java client's bound on direct memory.
- Filling and staggered compactions at size. Chaos's long outages, overload, several machines, and real cloud storage.
- The two changes to the product after `a0262364`: the gauge `awaiting_slots`, and the fix of find 7. No run of this check had them.

## The tenth check

It covers the disk cache in chunks, the faster reads of clients and nodes, fair queues, the index by time, the rows of clones, Flink's lock and prefetch, and the audit log. The checker wrote none of that code.
A first round ran on `49f3edf2` while the work was landing, and a second on `2531ec0b`. The load was 17 to 180 on 32 cores.

**A paused `clone` gave wrong answers in the first round, which is mended. In the second, no run of real processes lost an update or gave a wrong answer. One seed of the simulation lost rows.**

The recorder's checker caught its 12 planted violations. The job of sequences has now failed on a real bug. The job of emissions was not shown to fail on a planted one.

| on `2531ec0b` | seeds | size | result |
| --- | --- | --- | --- |
| 11 histories | 10201 to 10211 | 168 faults, 6.0 million reads of owners, 3,559 snapshots | held |
| chaos: plain, `--streams --secure`, and zones with half-working nodes | 10212, 10214, 10215 | 8.2 million operations, 81 faults | held |
| `scripts/upgrade` from 0.1.0 | 10213 | | held |
| the audit: `exactly_once_v2`, `--upgrade-from` 0.1.0, and `at_least_once` | 10216 to 10218 | 1.2 million calls | held |
| the comparison, twice from RocksDB to Tidemark | 10219 | | held |
| emissions: an import, the old and the new library side by side, three clones, a restore, restarted nodes and a rebuild | 10220 | 25 faults and moves, 222,349 windows, 18,522 reads of `TidemarkReader` | held |
| Flink's audit | 10222 | 13 faults alone, and each with a kill after it | held |
| sequences, always behind, with the streams protocol | 10223 | 9 faults | held |
| sequences on clones that were killed, paused or started too early, on `8e418ef8` | 10102, which had failed before | 8 clones | held |
| the simulation | 13,000 plain, 2,000 of streams, 1,500 with trims, 1,000 each with backups, snapshots and filters, 500 with slow nodes. Each range begins at 1020000000 above its first seed | 20,000 seeds | 1 failed: find 6 |
| `scripts/mutants` | | all 59 patches | all caught. One no longer applied, so it and three others ran on `789e4e37` |
| 8 cases | | | held |

The first round had seven histories, an upgrade, the audit with an upgrade, Flink's audit, emissions, three runs of sequences, three cases and 1,050 seeds. One of its histories had cache disks of 3 MB that were really full.
Two of the checker's own scripts were mended in it: they had called `rebuild` and `drain` wrongly, and had read stderr with stdout.

### What the tenth check found

1. **A `clone` that was paused wrote the snapshot's old rows over the running clone's.** The command had been run again meanwhile, and the job started. It gave 2,605 wrong reads in 20 s, and `verify` passed. Mended: rows are written in fenced transactions.
2. **A clone could never be finished once its job had been started too early.** The job's error said to run `clone` again, and that refused the name. Mended.
3. **A `clone` that was paused before it wrote its marks stopped the job for good.** A window store took the late mark's key for a time far ahead. Marks are now deletes with the time 0. They are still not fenced, so P264 stays broken.
4. **Seed 3001010000111 has a false `Corrupt`.** `verify` misses a deleted file, and then finds it named by a manifest that was copied back meanwhile. Open: `a_file_that_is_put_back_with_its_manifest_during_a_read_is_not_corrupt`.
5. **A `flink stop` that fails after its savepoint has already released older retained checkpoints.** Its author had named this, and it is new. Open: `aStopThatFailsAfterItsSavepointLosesAnOlderCheckpoint`.
6. **Seed 1020012196 loses rows.** A manifest is copied back by hand, and a paused primary's write of offset 51 lands on it. The log is compacted below 51. Then another paused node deletes that write's files, and the backup no longer has its log.
   The simulation took 51 from the bucket: no node had reported it. Claims and restores have not changed since the ninth check. Open: `no_row_is_lost_if_the_log_is_compacted_up_to_a_late_write`, which only runs that seed.

**A wrong guess:** that Flink's prefetch would overwrite the current key if a key selector reuses its result. It has a selector of its own.

### The tests that were changed before the tenth check

| change | verdict |
| --- | --- |
| The bound on series went from 1,200 to 2,000. | **Looser,** as the manual is. It still allows no growth with stores or further jobs. |
| `the_disk_cache_fills_by_itself_…` allows a GET for each chunk, where it allowed six, and waits before it looks at the disk. | **Looser.** It would now pass if no download began until all chunks had been missed. |
| The disk tests lost the empty file, the file that is gone, and the small unread file that goes first. A gate makes reads hang, where a named pipe did. | **A little looser.** Slabs stay open, and the histories delete them. The other removed disk tests have successors that are as strict. |
| Three tests of disk admission and the mutant `review-before-file-is-counted` were removed. | The mechanism is gone. No successor asks that a standby keeps its room unless another gains clearly more. |
| `a_full_disk_keeps_the_primaries_…` hands the standby its primary's heat. | **A little looser:** it no longer claims that the standby which is read *most* wins. |
| `hot_rows_stay_on_the_disks_…` is new, and later got twice the disk. | Looser in its setup than when it landed, but it now allows no miss after any flush. |
| `a_turn_for_one_miss_does_not_admit_more` leaves an eighth of the permits free from the start. | The same assertions. Its first turn no longer begins with none free. |
| `PollingTest` wants one to two polls buffered, for a quarter to one and a half. | Stricter below, and **looser above.** That is the new design. |
| `theLogDoesNotBlameKeysThatWereFound` reads a range in place of a get. | As strict for ranges. **Gets are no longer covered.** |
| Flink's audit repeats a stop that Flink refuses during a restart, and a move ends once its restore has begun. | Stricter overall. Any other failure of a stop still fails it. Faults come back to back, with no wait for five checkpoints. |
| `RollbackTest`, and `--never-on-rocksdb` in `kafka/clones.rs` | Stricter. The old stories run with that flag, new ones without, and the expected failure must now pass. |
| `old_formats.rs`, and the remade fixture `format-2` | As strict, with one more fixture. Those of releases are unchanged. No fixture has format 2 from before the packed placement, which was never released. |
| `EmissionAfterMoveTest`, and `TimeIndexTest` as `RowsByTimeTest` | As strict. The old cases run on a store without an index, and new ones with it. |
| The client's model evicts between calls, and keeps its last answer. | Stricter: no write may change an answer that is held. |
| The simulation's disk uses the real index, with chunks of 256 bytes. | As strict. It no longer evicts at random. Its oracles are unchanged. |
| `ZoneTest` draws jobs until one has a primary in the other zone. | As strict. A wrong read, or a count that stays at 0, still fails it. |
| `commands.rs`, `default_disk_cache.rs`, `CheckpointTest`, `SqlComparisonTest`, `SuiteBackend`, and three mutants that were made to apply again | As strict. |

The benchmark's new checker on several machines was not reviewed.

### The matrix's hung transaction

[Its account](kafka-matrix.md#a-transaction-that-hung-after-it-was-aborted) is plausible: a broker that rebuilds its producers from a log with a transactional batch and no marker would take that transaction for open.
The checker read Kafka's `LogCleaner.scala`, but not the brokers' files. That cleaner keeps a producer's last batch on purpose, but it is also meant to keep the abort's marker for as long as that batch stays.
So step 2 is itself a fault of the broker, which a short `delete.retention.ms` does not explain. Its cause is not known.

### What the tenth check did not reach

- A Rust job on Kafka, and its clones. Three brokers, and any Kafka or Flink but the default versions.
- Emissions with late records, with `at_least_once`, or on a store of gigabytes. A clone that is started too early on RocksDB.
- Flink's lock while nodes fail, its zones and its SQL.
- A real power cut, a hung disk, the hit rates of small disks, and the shares of competing jobs.
- Chaos's long outages, overload, several machines, the Helm chart, and real cloud storage.

## The eleventh check

It covers the restore by hand, the paused clone, Flink's sweeps, the planner's restarts and balancing, the Java cache, large answers and shares among jobs. The checker wrote none of that code.
A first round ran on `5d0e5947`, a second on `9f79eec5`, and a short third on `6188805b`, which adds two small fixes. The load was 6 to 200 on 32 cores.

**Flink's sweep could lose a job's whole state, which is mended. A trim during a restore by hand still loses rows. No run under random faults lost an update or gave a wrong answer.**

The recorder was its first version again, with restarts of zones and pairs and an upgrade added. So it had no snapshots, `read_all`, sequences or emissions, and only the simulation checked P201 to P206. Its checker caught its 12 planted violations.

| on `9f79eec5` | seeds | size | result |
| --- | --- | --- | --- |
| 11 histories. In one, nodes, format and workers were upgraded from 0.1.0 | 11301 to 11311 | 138 faults, 130,860 commits, 5.2 million reads of owners | held |
| chaos: plain, `--streams --secure`, and zones with half-working nodes | 11312, 11314, 11315 | 7.4 million operations, 76 faults | held |
| `scripts/upgrade` from 0.1.0 | 11313 | 3.0 million operations | held |
| the audit: `exactly_once_v2`, nodes and library upgraded from 0.1.0, `at_least_once`, and three brokers | 11316 to 11318, 11321 | | held |
| the comparison, from RocksDB to Tidemark | 11320 | | held |
| Flink's audit | 11319 | 498,756 payments | held. Its last step left 4 snapshots, as the known issue says |
| the simulation | 13,000 plain, 2,000 of streams, 1,500 with trims, 1,000 each with snapshots, backups and filters, 500 with slow nodes. Each range begins at 1130000000 above its first seed | 20,000 seeds | 17 failed: find 2 |
| `scripts/mutants` | | 60 patches | all caught |
| 6 cases | | | 5 held, and `outage` met find 4 |

On `6188805b`, chaos 11401 held with 1.1 million operations and 13 faults, and so did history 11402. All 3,000 fresh seeds passed, from 1140000000 above each first seed.

The first round had seven histories, three chaos runs, an upgrade, two audits, Flink's audit, two cases and 7,800 seeds. One history and one case of it ran on `034b349e`.

### What the eleventh check found

1. **Flink's last sweep could release every checkpoint of a job that had not ended.** It ran after each discard. If the checkpoints' mount was away then, and no TaskManager renewed the name for 2 s, it took the job for ended.
   It could also release a resubmitted job's pending checkpoint. Both were found by reading, and shown by two tests of `SweepTest`. Mended: that sweep is gone. Copies of a native savepoint shared its snapshots, so such savepoints now hold their rows by default.
2. **The planner moved idle tasks up to two minutes after a join,** so an idle cluster did not fall silent in time. That failed 6 seeds in the first round and 17 in the second, and costs only requests.
   After the fix 22 of those pass. **Seed 1130010546 still fails.** Open, with no test.
3. **After a manifest is copied back by hand, an idle primary still reports the earlier durable offset.** On real processes it said 202 while the bucket had 101. A trim up to 202 lost 100 rows, and the open stopped with `Corrupt`.
   With `verify` first, it said 101 and nothing was lost. No node can know of the copy at once, so the manual now forbids trims until `verify` has passed.
4. **After an outage of storage of 25 s, the routes or the members were not as before.** On `6188805b` the case ran three more times, to see which. In two, 3 of 8 tasks had moved 6 s after the writes that followed an outage with refusals.
   No member changed, and no answer was wrong. The cause is not known. The case gave no verdict on 0.1.0, so nor is its age: it held in the tenth check. Open, with no test.

### The tests that were changed before the eleventh check

| change | verdict |
| --- | --- |
| The simulation trims up to the offset that a node reports, and not the manifest's. | As strict where nothing was restored, which it asserts. After a restore it trims one write less, as the product now tells an operator. **The fix is real:** with that change alone on `4023c083`, seed 1020012196 passes, and loses rows again if only the product's line is reverted. |
| Seed 1020012196 joined the regressions. | **It guards nothing.** Already where it landed, it passes without the fix. So did 1,500 seeds with little but restores, stale primaries and trims, in which 1,211 writes landed late. A new mutant holds the directed test to the fix. Neither of those goes through `tidemark stores`. |
| `RollbackTest` writes a paused command's mark. | Stricter. It fails if the replay does not skip the mark. |
| The mutants `idle-tasks-move-late`, `planner-chases-swings` and `pause-taken-for-hung-disk` | As strict, and caught. |
| The planner's model backdates its history. A second restart waits for the first. | The same assertions, and one more. Those tests no longer show how soon a full cluster is balanced. |
| Flink's audit lets its last job's pending checkpoints leave snapshots. Two tests of that are gone. | **Weaker,** as the promise is since find 1. It asks the same of reads, counts and all other snapshots. It takes the default kind of native savepoint only on its way to RocksDB. |
| The sweeps' tests of `CheckpointTest` became `SweepTest`. | The tests of shared snapshots and of the sweep at a stop went with that code. The expected failure must now pass. |
| `AssignorTest` waits for even shares, `MemoryChangelog` can give an old end, and the oracle reads answers in pieces. | As strict. |

### What the eleventh check did not reach

- On `6188805b`: all Java, the upgrades and the mutants. Its change to Flink's async reads ran in no check.
- A Rust job on Kafka, a real `clone` that is paused, emissions, and any Kafka or Flink but the default versions.
- Named snapshots, backups and restores on real processes. Flink on a real mount that fails, and its SQL.
- Competing jobs and floods, so neither the new shares of memory nor the pause of a job's streams was aimed at.
- A hung disk, a power cut, long outages, full nodes, several machines, and real cloud storage.

## After the fixes of the review of c591417b

An independent tester (a model) checked 314 promises at `d29dd5ae`, in about half an hour on five busy cores. 113 held, and 51 in part. 30 are broken by known issues, and one by
[a new find](bugs/store-dropped-as-corrupt-is-not-missed-on-an-empty-cluster.md). 119 were not reached.

It recorded nine histories of Rust clients, two of them on Kafka, six of Kafka Streams and two of Flink. Each had one or two minutes of faults, and none showed a loss or a wrong answer. Nothing ran at scale.

**Leads.** Once the routes had not returned right after a rolling restart. `--memory 4Gb` and `--fill-rate 100Mb` are accepted, though each could mean two things.
A planner that alone cannot write the placement once left a failing peer its tasks. A node whose GETs fail only above 64 KiB should pass its trial reads.

### Three findings of that review about the checks themselves

| id | finding | what came of it |
| --- | --- | --- |
| known-66 | `collapse-3` failed at a load of over 100, with a node missing from its last sample, and its data was not kept. | **Open.** No run under such a load is recorded since, so the cause is unknown. It passed twice on a quiet machine. |
| known-67 | P11, P13, P269 and P283 had no verdict, and only 68 of the 255 promises that held were checked on the check's last commit. | **Open.** The check above is later, but did not reach 119 promises. [The list](promises.md) still has no verdict for those four. |
| known-68 | Two slow tests were skipped by default. | Fixed. Neither `a_clone_that_is_paused_at_any_step_changes_no_row_and_no_position` nor `a_thousand_nodes_even_out_a_hundred_thousand_partitions_with_few_requests` is ignored, and `scripts/test` runs both. |
