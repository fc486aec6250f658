# What the fixes of the review's bugs cost

Each file in [bugs](bugs) has its own cost. This adds them up. All were kept.

## Speed

**`peak` does 3 to 6% less for each core, and its tail was clearly worse in the two oldest of four comparisons.** `tidemark bench peak --scale 0.5 --cache-on-tmpfs --seconds 30 --warm-up 15` ran in turn with
`c677d2f`, on 32 cores that ran nothing else. These are all the runs. Each held its rate.

| the latest, each run with a new seed | `c677d2f` | `58da8189` |
| --- | --- | --- |
| seeds | 3152157323, 3002525307, 3124591015 | 3549921736, 849332716, 180662401 |
| payments a core-second | 16,855, 17,092, 17,162 | **16,446, 16,172, 16,384** |
| the nodes' cores | 7.8, 7.7, 7.6 | 8.0, 8.2, 8.0 |
| read p99, ms | 5.9, 5.9, 6.0 | 5.9, 6.5, 6.2 |
| the same in the worst 5 s | 7.9, 8.1, **46** | **10.2**, 8.6, **36** |
| read p99.9, ms | 9.3, **26, 67** | **33**, 10, **63** |
| resident size over `--memory` | 0.95, 0.96, 0.96 | 0.96, 0.95, 0.96 |
| the cores' wait for their host, s | 18, 96, 6 | 32, 152, 6 |

That is 4% less by the medians, and each of its runs is below all of `c677d2f`'s. The workers took more too: 7.4 cores for 7.1 to 7.2.
Each build missed a target for the tail in two of its three runs. No answer was wrong, and no update lost.

| before that, each run with a new seed | `c677d2f` | `f8a1c39` |
| --- | --- | --- |
| payments a core-second | 17,577, 17,161, 17,916 | **17,249, 14,936, 17,019** |
| the nodes' cores | 7.4, 7.6, 7.2 | 7.6, 8.9, 7.7 |
| read p99, ms | 6.0, 5.7, 5.9 | 5.8, 8.4, 5.6 |
| the same in the worst 5 s | **18**, 7.1, **31** | **30, 35**, 5.9 |
| read p99.9, ms | **31**, 9.5, **73** | **60, 51**, 7.6 |
| resident size over `--memory` | 0.96 | 0.96 |
| the cores' wait for their host, s | 1, 26, 8 | 16, 231, 10 |

That is 3% less by the medians, and 13% in the worst pair. Two earlier commits, each on another machine:

| seed 2 | `c677d2f` | `c286dc8` |
| --- | --- | --- |
| payments a core-second | 14,950, 14,767, 15,639 | **14,024, 14,204, 13,608** |
| the nodes' cores | 8.7, 8.8, 8.3 | 9.4, 9.2, 9.6 |
| read p99, ms | 6.8, 6.2, 6.0 | 8.8, 9.7, 7.6 |
| the same in the worst 5 s | **12**, 7.6, 8.7 | **14, 24, 12** |
| read p99.9, ms | **22**, 9.2, 13 | 18, **37, 48** |
| resident size over `--memory` | 0.96 | 0.96 |
| the cores' wait for their host, s | 22, 26, 18 | 259, 165, 158 |

| seed 1, on another machine | `c677d2f` | `665993e` |
| --- | --- | --- |
| read p99, ms | 5.7, 5.7, 5.9 | 6.2, 6.1, 6.3 |
| the same in the worst 5 s | 7.5, 7.2, 7.1 | 8.1, **27, 41** |
| read p99.9, ms | 11, 12, 15 | 9.9, **43, 58** |
| the cores' wait for their host, s | 2, 10, 83 | 104, 58, 41 |

The cores waited for their host longer in most of the newer builds' turns. We have not found out whether that is chance or its own doing, nor which fix costs the CPU.
Only `f8a1c39` and `58da8189` have the later changes for nodes without a disk, and the fixes that followed `58da8189` were not measured. The Java client's speed was not measured.

In return, [a backlog no longer lowers a node's capacity](bugs/backlog-lowers-read-capacity.md). On 8 cores, half a minute after a pause of 2 s, `c677d2f` held 0.86, 0.80 and 0.79 of the rate, and `665993e` all of it in all three runs.
`rebalance --scale 0.5 --cache-on-tmpfs`, which used to collapse, held its rate in its three runs on `8543489`, and was steady again after 2 s. Its move p99 was **1.37, 1.18 and 1.27 s**, where the target is 1.

## The failure scenarios

We wanted each to end with its rate held and no task left behind, in the first three runs of one commit. **Four did on `58da8189`, the latest, where `failover` and `compaction-debt` were not run.** Three of the four miss targets for latency.
**All six did on `74b794ce`,** though `cold-cache` ended up to 0.8 s behind, and four miss targets for latency.
**On `f8a1c39`, with fewer cores, `compaction-debt` did not.** No scenario was changed or tuned for, and no run gave a wrong answer.

These are release builds, on machines of 32 cores that ran nothing else, with `--cache-on-tmpfs` but for `cold-cache`. Each run drew a new seed, and none was repeated or left out.
"Behind" is the longest that a read, or the p99 of commits, took in any of the last 5 seconds. A job that keeps up has 0.1 s, its commit interval.

For `58da8189` and `74b794ce` we chose the layout beforehand. `failover`, `rebalance` and `compaction-debt` each run alone. The other three run side by side, each pinned to 10 cores.
On `58da8189` there was time for only one of those that run alone, and only `rebalance` was short enough. It followed each turn of the three.

| `58da8189` | seeds | committed, of those offered a second | behind at the end, s | longest pause, s | read p99 | recovery, s | resident over `--memory` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `failover --scale 0.5` | not run | | | | | | |
| `rebalance --scale 0.5` | 2217810694, 3924067343, 3831678774 | 252,551, 252,552, 252,550 of 252,550 | 0.1 | 1.5, 1.4, 1.5 | 7.5, 10, 8.5 ms | 2, 2, 2 | 0.96 |
| `outage --scale 0.25` | 3934312706, 1600994626, 3516047144 | 31,569, 31,568, 31,569 of 31,568 | 0.1 | 54, 54, 53 | 34, 34, 33 s | 12, 12, 12 | 0.95, 0.96, 0.96 |
| `compaction-debt --scale 0.25` | not run | | | | | | |
| `rolling-restart --scale 0.25` | 3449012288, 2254918067, 1546480203 | 94,706, 94,705, 94,706 of 94,706 | 0.1 | 0.145, **0.34, 0.63** | **12, 12, 11 ms; 32, 43, 34** in the worst 5 s | 5, 9, 11 from the last restart, and **87, none, 63** from the first | 0.95, 0.96, 0.95 |
| `cold-cache --scale 0.12` | 941082109, 2998305528, 2483420526 | 45,460, 45,461, 45,460 of 45,460 | 0.29, 0.28, 0.40 | **72, 70, 71** | 56, 57, 51 s | **13, 17, 12** from the kill; **48, 81, 55** from the frozen node's return | 0.94, 0.93, 0.94 |

- Every run exited with 0. No update was lost, and no read went unchecked. Later commits were not measured.
- In `rebalance` the move p99 was **1.43, 1.36 and 1.38 s**, a little worse than on `74b794ce`, which ran on another machine. All 96 stale segments of each run were refused.
- `cold-cache` was never steady during the freeze. `rolling-restart` used about 9 of its 10 cores.
- State was only **5.2 times** the memory that held rows in `outage`, and **2.1 to 2.4 times** in `cold-cache`.
- The cores waited 67, 140 and 67 s for their host in the three turns of all four.

| `74b794ce` | seeds | committed, of those offered a second | behind at the end, s | longest pause, s | read p99 | recovery, s | resident over `--memory` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `failover --scale 0.5` | 451267655, 1788347905, 2101177100 | all 189,412 | 0.1 | **0.178**, 0.088, **0.110** | 6.0, 5.7, 5.8 ms; **11, 15**, 8.2 in the worst 5 s | 6, 0, 0 | 0.96, 0.95, 0.96 |
| `rebalance --scale 0.5` | 4058098230, 3099351563, 1712633758 | all 252,550 | 0.1 | 1.4, 1.4, 1.4 | 7.4, **20, 64** ms | 2, 2, 2 | 0.96 |
| `outage --scale 0.25` | 4271125353, 1575793881, 2200522528 | all 31,568 | 0.1 | 54, 55, 53 | 33, 34, 34 s | 12, 13, 12 | 0.95, 0.96, 0.96 |
| `compaction-debt --scale 0.25` | 308376765, 868282777, 2746387320 | all 126,274 | 0.1 | 0.049, 0.15, 0.16 | 5.8, 5.7, 5.8 ms | 0; backlog gone after 12, 11, 11 | 0.95 |
| `rolling-restart --scale 0.25` | 4085067015, 1456234274, 2806946691 | 94,706, 94,709, 94,705 of 94,706 | 0.1 | **1.5**, 0.21, **1.8** | **55, 14, 55 ms; 1,368, 55, 1,638** in the worst 5 s | 8, 14, 8 from the last restart, and **none** during the restarts | 0.96, 0.95, 0.95 |
| `cold-cache --scale 0.12` | 3725273170, 1488071866, 1980047715 | 45,459, 45,460, 45,461 of 45,460 | 0.77, 0.23, 0.23 | **69, 74, 71** | 53, 58, 57 s | **16, 12, 17** from the kill; **never, 50, 74** from the frozen node's return | 0.94 |

- No update was lost, and no read went unchecked.
- `compaction-debt` met every target. It used 9.3 to 9.6 cores with the stand-ins and the checker, so this does not show that it would now keep up on 8.
- In `rebalance` the move p99 was **1.34, 1.28 and 1.35 s**, and all 96 stale segments of each run were refused. Two runs had a worse read p99 than any on `f8a1c39`. Their control's p99 was 3.8 and 3.3 ms, and the first run's 1.5.
- `cold-cache` was never steady during the freeze. Its first run was within 0.8 s of its input when it ended, 90 s after the node's return, but its read p99 had not settled under 10 ms.
- `rolling-restart` used 9.1 to 9.4 of its 10 cores. Its second run was not steady during the drain either.
- `outage` stops storage for a minute, and tasks then wait by design. In it and in `cold-cache`, state was **under 8 times** the memory that held rows.
- The cores waited for their host 10 to 60 s in a run of `failover`, 18, 220 and 31 s in `rebalance`, 4 to 13 s in `compaction-debt`, and about 100 s in each turn of the other three.

For `f8a1c39`, those at scale 0.5 ran alone. The other four ran side by side, each pinned to 8 cores.

| `f8a1c39` | seeds | committed, of those offered a second | behind at the end, s | longest pause, s | read p99 | recovery, s |
| --- | --- | --- | --- | --- | --- | --- |
| `failover --scale 0.5` | 3060003565, 1703097895, 1800030302 | all 189,412 | 0.1 | 0.088, **0.102, 0.143** | 5.6, 5.8, 5.7 ms; **22, 10.5, 18** in the worst 5 s | 1, 0, 0 |
| `rebalance --scale 0.5` | 2246271344, 2549118315, 4094510522 | all 252,550 | 0.1 | 1.4, 30, 1.2 | 6.6, 8.2, 6.8 ms | 2, 2, 2 |
| `outage --scale 0.25` | 3742239645, 2393198157, 3257538828 | all 31,568 | 0.1 | 54, 55, 54 | 34, 35, 35 s | 13, 14, 13 |
| `compaction-debt --scale 0.25` | 3589410415, 1208108626, 3518531094 | 125,166, 125,225, 125,708 of 126,274 | **36, 91, 30** | 46, 110, 45 | **40, 99, 39 s** | none; backlog gone **never, never, after 124** |
| `rolling-restart --scale 0.25` | 172163612, 1896773325, 1304242202 | 94,705, 94,707, 94,706 of 94,706 | 0.1 | **0.74, 0.68, 2.0** | **68, 61, 47 ms** | 66, 65, 67 from the last event, and none between the others |
| `cold-cache --scale 0.12` | 331870541, 4278932123, 2399783064 | all 45,460 | 0.38, 0.28, 0.71 | **65, 62, 70** | 51, 48, 56 s | **92, 57, 14** from the kill; **88, 82, 71** from the frozen node's return |

In `rebalance` the move p99 was **1.34, 1.28 and 1.08 s**, and all 96 stale segments of each run were refused. Its pause of 30 s is as long as its old workers are frozen, so we take it for a read of theirs, but did not check.
No node took over 0.97 times its `--memory`. In the three turns of the four, the cores waited 35, 592 and 302 s for their host.

| `9981787`, an earlier commit | rate held | longest pause, s | read p99, ms | recovery, s |
| --- | --- | --- | --- | --- |
| `failover --scale 0.5` | yes | **0.194, 0.104, 0.139** | 6.9, 5.9, 8.2 | |
| `outage --scale 0.25` | yes | | | **99**, 50, 15.5 |
| `compaction-debt --scale 0.25` | yes | | **228, 26, 19** | backlog gone after 42, 43, 26 |
| `rolling-restart --scale 0.25` | yes | **0.477**, 0.124, **0.35** | **17.9, 11.5, 10.8** | |
| `cold-cache --scale 0.12` | **no: 40,761 and 40,589 of 45,460.** The third had not finished its final check | | | |

Those too are the first three runs. `cold-cache` has [been mended](bugs/no-recovery-after-a-freeze-without-disks.md) since. `compaction-debt` and `rolling-restart` did better then than on `f8a1c39`, but not on the same machine.

**Why did `compaction-debt` fall behind on `f8a1c39`?** It committed 99% of its rate, and was catching up when it ended, at 128,000 to 140,000 a second. The control's p99 was 7 to 8 ms, so its cores were busy.
We then ran it once on each of two commits with the first seed, on 8 cores of another machine, at high priority beside other work. Both held the rate, and left no task behind.

| | payments a core-second | read p99, ms | longest pause, s | backlog gone after, s |
| --- | --- | --- | --- | --- |
| `9981787` | 18,656 | **191** | 1.35 | 74 |
| `fee41b4`, which is later than `f8a1c39` | 19,089 | **412** | 4.3 | 38 |

The second used 7.7 of its 8 cores, with the stand-ins and the checker. So the scenario nearly fills 8 cores on either commit. That suggests that the three runs lacked CPU, but does not prove it.

So does one further run of `f8a1c39`, alone on 32 quiet cores, with seed 3795731985. It held its rate, ended 0.1 s behind and met every target: read p99 was 5.8 ms, the longest pause 0.10 s, and the backlog gone after 11 s.
At 15,640 payments a core-second it used 9.6 cores with the stand-ins and the checker, where the three had 8. It is a single run, and does not replace them.

## Availability

- A job or a command now stops where it used to go on wrongly: for a store that its log no longer covers, a missing input position, a missing SST, unclean elections, `LogAppendTime`,
  or a store with logging off that an abort would erase.
- A Kafka Streams task that emits on close holds its thread's input for one scan of its store after each move.
- An emission that outlasts its transaction costs one more scan, and room under `state.dir`. A rehearsal that hangs costs a thread, and the job's rehearsals until a restart.
- While storage is away, the Java client holds buffered records once the tails have 3/4 of its memory, and punctuators at 7/8. Open transactions now take their room from its caches.
- A task with a store that has logging off keeps an undo log on disk, flushes that store at each abort, and may move before its other local stores are warm. Its stop may wait for one more transaction.
- With transactions, one record or punctuator that writes over a sixth of the heap stops the job.
- On Kafka, `import` and `rebuild` read the changelog twice, and a replay that meets a zombie after a gap up to three times. A store is not dropped if its replay would take a zombie's record: the job then waits for an operator.
- With `at_least_once`, a stream thread has [more producers](bugs/zombie-wakes-while-no-owner-runs.md), at worst one for each store. Each takes a thread, 4 file descriptors and 280 KB, and a round trip at each flush.
  That includes a job that wraps its producers, or has idempotence off.
  A task that moves [waits while the brokers refuse new logins](bugs/moved-task-waits-for-its-producer.md). A send that times out [costs a rebalance](bugs/input-is-skipped-after-a-failed-send.md).
  A stop just after a failed send [commits nothing](bugs/stop-commits-input-whose-output-has-failed.md), so the next run repeats that input. After a failed send a thread [commits more often for a while](bugs/failed-sends-make-a-backlog-start-over.md).
- Without transaction version 2, a stream thread's next transaction waits for a new producer epoch if [a connection closes during a commit](bugs/late-commit-counts-a-record-twice.md). If [that request arrives late](bugs/late-epoch-request-gives-up-all-tasks.md), the thread gives its tasks up.
- The Rust client and the tools give a broker [6 s to answer a lookup](bugs/lookup-waits-for-a-dead-broker.md), not 30, and then ask again. On a slow broker, some of many opens at once must be repeated.
- More restores stop for an operator if the log is trimmed: that of [a dropped store's manifest](bugs/backup-of-a-dropped-store-skips-a-trimmed-log.md), and [an earlier build's empty one](bugs/earlier-builds-empty-backup-skips-a-trimmed-log.md). So can an earlier build's store that was never flushed.
- A command [gives up after its timeout](bugs/commands-wait-for-ever-on-an-unloaded-partition.md) on a partition that its node has no memory to load.
- A Rust task on Kafka must be opened again after [a connection breaks as it ends a transaction](bugs/late-request-ends-the-next-transaction.md), or [begins one](bugs/late-request-fences-the-only-owner.md). A large transaction that stalls, or lasts 52 s, [is sent twice](bugs/blocked-commit-is-fenced.md).
- A Rust task that has failed [goes on sending its confirmed commits](bugs/failed-owner-keeps-its-last-commit.md) until they are durable, a store refuses it, or it is dropped.
- `rebuild` and `import` stop for an operator if [the log starts above the store's offset](bugs/rebuild-hides-a-gap-in-the-log.md).
- A Kafka Streams owner that [stands still after its open](bugs/paused-owner-misses-a-forgotten-delete.md) for longer than `delete.retention.ms` gives its task up if the changelog has gone on, and its store is replayed.
- With `at_least_once`, [acknowledgements that are out of order](bugs/retry-puts-an-older-value-last.md) repeat input.
- A commit after [a retry that the broker took for a duplicate](bugs/duplicate-retry-gives-up-all-tasks.md) reads those records back, and one after [a split batch](bugs/split-batch-gives-up-all-tasks.md) may flush again.
- A Kafka Streams store without a recent checkpoint [waits for an open transaction](bugs/hanging-transaction-hides-a-forgotten-delete.md) before it opens. It is replayed if it lacks one offset and [its last record is gone, or was not its last owner's own](bugs/lost-record-is-taken-for-a-marker.md).
- A Kafka Streams restore that has waited for an open transaction [ends with three more requests to Kafka](bugs/lost-record-is-taken-for-a-marker.md#a-stop-just-after-taking-over-from-a-killed-owner), to pass its marker.
- So does [an import](bugs/hanging-transaction-hides-a-forgotten-delete.md#in-the-rust-client-and-in-imports), which also waits up to 10 s for open transactions when its checkpoint is due.
- A window store of an earlier build is replayed once, when a late record needs rows that it has expired. To the job that is one more restart, which repeats input with `at_least_once`.
- If a record after a restart finds a row that was itself late, the stream thread reads the changelog's last records, once.
- During a replay after a drop, the bucket has the store twice. If the log is trimmed ahead of that replay, the old store comes back, and may stop its job until `tidemark rebuild --keep-rows`.
  To turn log compaction off no longer spares a store that is far behind its replay, or that stop.
- A node that is nearly out of memory closes the callers that hold most, and evicts the replicas of its largest jobs.
- During a flood of buffers, [a call of reflection may lose its connection](bugs/evicted-reflection-passes-memory.md), whoever makes it.
- The first claim after a manifest is restored copies the files of its last commit, which for a large compaction takes minutes. A commit of a file that is over 2 s old waits for one more GET,
  and the claim of an empty store for a listing. A primary that finds a file of a later generation steps down.
- A drop or a rebuild that fails once its drop was sent says `Reopen`, not `Retry`. After a claim has undone a late write, `verify` fails until the job has replayed that write's records, and until then the manifest is two or three times its size.
- On Kafka, a Rust replay and an import ask for the topic's settings after each read. `rebuild --keep-rows` fences a running owner. A Rust store on a compacted topic can be given a ceiling only for timestamps that are over an hour ahead.
  If its manifest is corrupt, [a ceiling may need a plain rebuild first](bugs/log-compaction-is-forgotten-with-the-manifest.md). To change back [a setting that has stopped an open](bugs/setting-that-stopped-an-open-is-forgotten.md) no longer lets the store go on.
- While a backup is set aside, `rebuild` and `import` [refuse to start over](bugs/rebuild-gives-up-a-backup-that-is-set-aside.md) on a log that is trimmed past the store. An empty one [is not opened](bugs/empty-store-gives-up-a-backup-that-is-set-aside.md) on a trimmed log. After a late claim whose copies and originals are
  both gone, the operator must [put the manifest back again](bugs/backup-taken-after-a-restore-stays-corrupt.md).
- An external read of a dropped partition [waits for a GET of its manifest](bugs/reader-is-told-of-no-store-after-a-restore.md), so it fails as `Retry` while object storage is away.
- Once a node has left or been added, idle and dropped partitions are no longer wholly silent: [each is scanned for orphans](bugs/very-late-put-leaves-an-orphan.md) 7 times in the next day, and 12 times in a month. So is one that had a PUT with no answer.
- After slow requests, [a client waits longer](bugs/segments-time-each-other-out.md) for a node that is alive and stuck. A new segment waits behind the other requests of its connection.
- With several buckets, [all leases lapse while one takes no writes](bugs/node-that-loses-one-bucket-keeps-its-tasks.md). Each node sends each bucket one more PUT a second, and each bucket keeps up to 1,024 empty objects.
- While requests to storage take a second or more, [a node that misses five listings is revoked](bugs/slow-storage-hides-a-death.md). Nobody used to be, dead or alive.
- After a throttled node's relief, loads may stay uneven for a day.
- A node refuses a partition or a manifest update whose files it has no memory for, and a list of more stores than fit: about 14,000 on the smallest. It reads only so many manifests at once.
  Each gRPC message has an allocation of its own, and a hot set lists fewer spans. What these later fixes of [its memory](memory-holes.md#every-request-and-reply) cost in speed was not measured apart from the others.
- With `exactly_once_v2`, a commit of writes by tasks that have had no input reads the group's offsets, and commits one of them again.
  A rebalance takes one more commit if a processor [writes in `close`](bugs/zombies-close-commits-after-its-task-has-moved.md), and [a clean stop](bugs/stop-aborts-what-close-writes.md) one for each such task, which also commits what that forwards.
- With `at_least_once`, a task moves only when Kafka has acknowledged [what it wrote in `close`](bugs/rebalance-takes-last-writes-for-a-zombies.md). If that fails, its thread gives all tasks up.
- While one long read of the disk cache is stuck, [the other long ones miss it](bugs/slow-disk-takes-a-node-past-memory.md). A node that is out of memory [sends a GET for each block](bugs/cold-gets-pass-memory.md),
  and a manifest that is larger than expected [takes two](bugs/manifests-of-long-keys-pass-memory.md).
- A node has [fixed limits on its files](bugs/many-files-take-a-node-past-memory.md) and [its replicas](bugs/large-rows-take-a-full-node-past-memory.md). One of 128 MiB writes up to 11,000 files and keeps 1,024 replicas,
  where it had room for about 55,000 or 3,700. Beyond that writes wait, standbys are evicted and tasks move. On a small node that is short of memory, a read of a row of several MiB may wait half a second.
  A job at that limit [compacts sooner](bugs/full-partition-cannot-shrink.md). `Description` has [a new field](bugs/partition-too-large-to-load-cannot-be-dropped.md), `is_unloaded`.
- On a small node that is full of partitions, [reads of rows of over 3 MiB take turns with large messages](bugs/large-rows-and-a-flood-pass-memory.md): each waits 0.5 to 2.5 s, and then evicts the connections in its way.
  Nodes of under 640 MiB refuse a burst of requests that wait up to 8 MiB sooner. With the longest names a node keeps a quarter fewer replicas and files.
- A scan that is over 20 s old [ends with an error](bugs/open-scans-stop-another-jobs-writes.md) if it keeps replaced files while a segment is refused for lack of memory.
- Without a disk cache, the first start after an upgrade is cold.
- Without a disk cache, [loads of rows may take a quarter of the memory's reserve](bugs/no-recovery-after-a-freeze-without-disks.md#the-second-attempt). Reads that miss much have three quarters of the room to wait in, and a lower priority for GETs.
  The Rust client may need more round trips for a range whose pages are cut by their size, among rows that its task has deleted.

## Formats and protocol

| where | what is new | an earlier build |
| --- | --- | --- |
| manifests and fences | a store's id, its predecessor, how far its log was compacted, whether a marker may follow its offset, marks of whole runs and of trusted hot sets, a manifest that is set aside, and what undoes a late write or saves its files | skips them |
| manifests and fences | a store's id, its predecessor, how far its log was compacted, [where its rows began](bugs/empty-backup-is-taken-for-a-new-store.md) (one more PUT in its first flush), marks of whole runs and of trusted hot sets, a manifest that is set aside, and what undoes a late write or saves its files | skips them |
| leases | whether a node is full, and the slots that it has refused | skips them |
| requests | `DropStore.owner_epoch` and `log_start`, `Open.log_start`, `is_compacted`, `must_exist` and `renews_store_id`, `DropStore.changelog_id` and `generation`, `Refusal.in_doubt` and `generation`, `Append.expects_no_marker`, `Description.store_id` and six more, `Read.max_dead_rows`, `StoreRead.more_keys` and `patient` | ignores them, so nodes go first |
| reports | `Health.replay_idle_ms` | ignores it |
| gRPC | frames of 16 KiB, headers of 8 KiB, no HPACK table, and empty `Replies` while a message arrives slowly | adapts |
| Kafka Streams' changelogs | a header that names the writer (with transactions, once for each of them where Kafka trims the log), a producer id of our own without transactions, and beside a store with logging off one repeated or aborted record | ignores it |
| Kafka Streams' input offsets | `tidemark.commit` in their metadata, if the task has a store with logging off | carries it along |
| checkpoints | [earlier ones](bugs/recent-backup-is-taken-for-stale.md) after the last, in up to 2 KB of an offset's metadata. Each save reads them first | ignores them, and drops them when it saves |
| a Rust job on Kafka | the topic `JOB-tidemark-positions` | **cannot take the job back** |
| its positions | a header with [each changelog's last delete](bugs/forgotten-delete-takes-stream-time-back.md), of 32 bytes for each. An open raises it to the store's stream time, in a transaction of its own. A replay that ends in a gap reads it, as do `verify` and `rebuild` | ignores it, and drops it when it commits |
| new window stores | keep their rows half as long again, or a minute | takes them as they are |

[What an upgrade needs](../docs/configuration.md#from-c677d2f-or-e916ed7).
