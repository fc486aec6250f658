# Chaos, and the checker

## The problem

The promises must be checked under faults and under load, by something that shares no mistake with
the store. So `lab/checker` and `lab/chaos` were written from the promises, the schema and the
client's signatures, without sight of the client, the node, the tree or the cluster. An hour must
check 100 million operations, and a worker's record must survive `kill -9`.

The options that were turned down were reasoned about, not built.

## What is the truth

- **Search for a legal order**, as linearizability checkers do. It needs no trust in the log, but it
  does not reach 100 million operations, and it does not know offsets.
- **A model in each worker.** Cheap, but it dies with the worker, and cannot judge a commit whose
  answer was lost.
- **The committed log (chosen).** A partition has one writer and every answer names an offset, so
  each read has exactly one right answer. The log is checked in turn: each confirmed commit must be
  in it, and each record in it must belong to a whole transaction that a worker submitted.

A superseded owner gets no allowance. Its reads must be its own view or an error, though its
transaction can never commit. The store meets that.

## Where the record goes

Workers write it to a pipe, and flush before each commit. A pipe keeps what a killed process wrote,
and takes no disk. The checker takes it as it comes and remembers 90 s of the log, or more while an
owner needs it. The process that holds the checker had 260 MB after 200 s and 9 million operations.
The price is that a run cannot be checked again afterwards, so each violation carries its history.

A value's bytes follow from a number that names its write. The record holds only that number, and
one wrong byte still shows.

## Reaching the rare moments

Chance does not find a stale segment at exactly the right offset: the new owner's replay moves the
offset within milliseconds. So workers have traps between the client and its network and log. For
this case one holds the old owner's segment, and another the new owner's replay. A primary is caught
while it deletes by a proxy that holds the DELETE back, and delivers it after the takeover.

A fault counts only if it bit: the cut held bytes back, the trap sprang, a write met the full disk.
That showed at once that the first runs, before nodes had a disk cache, had no disk faults at all.

Clocks and full disks come from a small preloaded library, which needs a C compiler and no
privileges. It cannot move the monotonic clock, which the store reads without the C library.

## What it found

18 runs of 60 to 480 s with release builds, side by side on a shared machine whose load was two to
four times its cores: 3,300 s of faults, 114,590,450 operations, 1,046 faults, each of the 44 kinds
13 times or more. Seven runs drew from all kinds, at 33,000 to 48,000 checked operations a second.

| reached | times |
| --- | --- |
| a fault alone, and overlapping another | 132, 914 |
| an old owner's segment at exactly the applied offset | 53 |
| an old owner's segment at its old primary | 50 |
| a forged stale segment at the applied offset | 15 |
| a prefetch answered below the floor | 29 |
| an idle owner sending its tail again | 25 |
| a commit that its owner never saw confirmed | 606 |
| a node that had read damage from its disk | 26 |
| a node that read a wall clock which had jumped | 6 |

There was no wrong answer and no lost commit. In 2 runs an orphan stayed: a file of an older
generation was still in storage 60 s after its partition had gone idle. Both came after an old primary
had woken. It seems that its upload landed after the new primary had looked for orphans.

```sh
tidemark chaos --seconds 60 --seed 32 --rate 60000 --faults old_primary_wakes_in_a_compaction,\
old_primary_wakes_deleting,old_primary_wakes_after_a_drop,storage_applies_puts_late,storage_loses_answers
tidemark chaos --seconds 100 --seed 42 --rate 40000 --faults node_drain_and_join,\
cut_node_storage_one_way,cut_node_peers,planner_stop,planner_kill,storage_slow,store_drop
```

Orphan scans now go on for 45 s after a claim. With that fix and the load of that time, the first command
passed 4 times of 4 and the second 3 of 3. The orphans were gone within 10 s of the log being durable.
The fault had shown in only 2 runs of 18, so that is weak evidence by itself. The tree's model test,
which once had a publish added to get past the same gap, is the surer guard.

To see a whole run fail, 8 bytes of a live file were overwritten by hand. The run failed, and named
the object. The same done to `cluster/placement` kept every restarted node from coming up.

## A trimmed log, and small caches

At first the log kept everything, so a durable offset that was reported too early could be made good
by a replay. Now every second task's log is trimmed to the durable offset as soon as a node reports it.
Those stores are never dropped. We dropped one on purpose: its owner stopped with `Corrupt`, as it must.

The state also fitted in the nodes' memory. Now the nodes have 2, 8 and 64 MiB, one has no disk cache,
and one store's cold rows average 1 KB. The report counts the seconds in which the state was eight
times a node's memory, and those in which row caches, disks and hot sets were used. It costs speed.

Seeds 2 to 10 ran for 120 to 200 s each, on the same busy machine: 44,350,279 operations, 468 faults,
each kind 8 times or more, and no violation. Seeds 2 and 3 had no wide rows yet. The others checked
19,000 to 28,000 operations a second. The log was trimmed 17,836 times, and a node held eight times its
memory for 1,221 s in all. Seeds 7 to 10 had the row cache; in 9 and 10, hot sets were loaded 167 times or more.

## On separate machines

Seven virtual machines: the S3 stand-in, the log, four nodes, and the load with its checker. A power
loss killed a machine's programs and dropped all that they had not synced; they were started again
1 to 4 s later. These are the commands, with a bucket made by `curl -X PUT storage:7480/tidemark`:

```sh
tidemark s3 --dir /data/s3 --listen 0.0.0.0:7480
tidemark log --dir /data/log --listen 0.0.0.0:7500 --file-size 4MiB
tidemark node --storage http://storage:7480/tidemark --listen 0.0.0.0:7400 --advertise a:7400 \
    --flush-size 128KiB --flush-age 2s --delete-grace 2s --lease 2s --threads 2 \
    --memory 16MiB --standby hot-set --cache-dir /data/cache --cache-size 256MiB
tidemark chaos --seed 101 --seconds 230 --rate 60000 \
    --nodes a:7400,b:7400,c:7400,d:7400 --log log:7500 --s3 10.0.0.4:7480
tidemark verify chaos-101 --nodes a:7400 --logs log:7500
```

The nodes had 2 to 64 MiB, and every kind of standby. One had no disk cache. The workers' own faults
went on throughout, 317 in all.

| seed | seconds | faults from outside | operations |
| --- | --- | --- | --- |
| 101 | 230 | Power: 23 times under the log, 19 under storage. | 11,232,992 |
| 102 | 290 | 11 cuts, 6 of them one-way: worker and node, node and storage, worker and log, among nodes. Power: twice under storage, once under the log, twice under a node, and under all nodes while their disks were full. Full disks under the log and storage. A node paused for 30 s, the log and storage for 6 and 5. Four clocks moved by an hour or a day. Two nodes destroyed and replaced, the second too late to take part. | 13,220,608 |
| 103 | 240 | Power: 10 times under the log, 15 under storage, 21 under a node. The two stand-ins' disks were slowed, so that more losses fall inside a sync. The nodes' packets were lost, doubled and reordered. | 3,282,096 |
| 104 | 190 | With the row cache and hot sets. Power: 5 times under storage, 5 under a node, 3 under all nodes. 6 one-way cuts, 2 pauses. | 9,216,777 |

There was no violation, and every run converged. After each, every machine lost power at once, and
`verify` passed for all jobs so far; from seed 102 on, with the nodes' disks wiped. It compared 90
partitions with the log. The other 54 had been trimmed, so it checked their files' checksums. With a
full disk the log ended with that error and was restarted, storage refused puts, and nodes carried on.

To see that this can fail, we preloaded a library that makes a stand-in's syncs do nothing:

```sh
echo 'int fsync(int f) { return 0; } int fdatasync(int f) { return 0; }' | cc -shared -fPIC -xc -o nosync.so -
LD_PRELOAD=./nosync.so tidemark log ...
```

| taken out | what the run reported |
| --- | --- |
| the log's syncs | After the first power loss: "the log has lost records", and each owner stopped with `Corrupt`. |
| all of storage's syncs | The stand-in refused to start on a file that was too short, so no task committed again. |
| only storage's syncs of folders (`fsync`) | After the first power loss: a durable offset fell from 4651 to 4551. |

These machines never wrote half a block, and any sync made all renames durable. So the runs cannot
show a torn block, or a sync of the wrong folder.

## After the last fixes

A release build of commit 44bc167, checked by someone who wrote none of it. Each seed ran once, on a
virtual machine of its own with 4 cores. No run was repeated or left out.

```sh
tidemark chaos --seed 201 --seconds 420 --rate 60000 --timeout 60s
```

| seeds | seconds of faults | faults | operations checked | too old to check | violations |
| --- | --- | --- | --- | --- | --- |
| 201 to 216 | 6,720 | 1,811 | 177,730,686 | 1,498 | 0 |
| 217, on separate machines | 290 | 105, and 22 from outside | 11,131,908 | 126 | 0 |

Every run converged. In the first sixteen, each of the 44 kinds struck 26 times or more, and 1,577
faults overlapped another. An old owner's segment came at exactly the applied offset 72 times, and at
its old primary 93 times. 810 commits were never confirmed to their owner, and nodes read damage from
their disks 68 times.

Seed 217 had seven machines, as above. Power went 5 times under the log, 5 under storage, twice under a
node and once under all nodes. There were 7 cuts, 4 of them one-way. A node was paused for 30 s, and
another destroyed for good. Then the log, storage and the nodes lost power, and the nodes' disks were
wiped. `verify` passed: 18 partitions agreed with the log, and 18 had been trimmed.

Both forms of `failover` ran once on 8 cores, with `--scale 0.1 --tasks 200 --rate 20000 --seconds 120
--seed 1 --cache-on-tmpfs`. Each held its rate, with no wrong answer and no lost update.

| scenario | longest pause | read p99, worst 5 s | steady again | missed |
| --- | --- | --- | --- | --- |
| `failover-tight.toml` | 889 ms | 729 ms | not during the freeze, and 38 s after it; filters were evicted | the pause and the p99 |
| `failover` | 28 ms | 8.6 ms | at once | state was 6.9 times memory, not 8 |

## With TLS, staged compactions and many tasks

Release builds from 405eb2a on, side by side on a machine whose load was three to seven times its
cores. From seed 303 on, the caches were on a real disk. No run is left out.

| seed | how | seconds | faults | operations | violations |
| --- | --- | --- | --- | --- | --- |
| 301 | | 300 | 84 | 9,287,691 | 0 |
| 302 | `--secure` | 300 | 75 | 7,175,904 | 0 |
| 303 | `--secure --tasks 120 --rate 120000` | 240 | 54 | 9,501,310 | the search for orphans |
| 304 | files of 16 KiB; 9 kinds of fault | 200 | 47 | 3,239,746 | 0 |
| 305 | files of 16 KiB; `--secure` | 300 | 68 | 5,186,406 | 0 |
| 303 | as before, with that search changed | 240 | 54 | 8,568,047 | 0 |
| 306 | commit fdfc1b8; `--secure --tasks 36` | 90 | 32 | 3,639,443 | 0 |

In seed 303, a partition named 8 files and storage held 8, but 632 bytes apart. We take that for a hot
set that was replaced between the two looks, though we did not trace it. [The review](#tests-that-were-changed-after-they-failed)
has the change to that step.

With 12 tasks, seeds 301 and 302 never evicted a filter. With 120, nodes did so in 132 seconds. Small files
are what brings on compactions in stages and flushes in parts, so all runs now have them. No counter shows
those, nor a connection that moves between threads, so we cannot say how often they came about. Stages have one
now: in a later run of 90 s, on seed 7301, nodes had one in 95 seconds between them, and there was no violation.

Seed 304 ran on a build in which an old hot set could bring back a deleted row, after a compaction was cut
short. It did not catch that. The bug was found by reading, and the tree's own tests guard it.

## On the frozen code

A release build of commit 440b83e, checked by someone who wrote none of it. Each seed ran once. The
first four ran side by side, on a machine whose load was twice its cores. Chaos had `--timeout 90s`.
Two fixes came after that, to the limit on memory and to the disk's reads. Only the last two seeds have them.

| seed | how | seconds | faults | operations | violations |
| --- | --- | --- | --- | --- | --- |
| 7101 | `--rate 60000` | 300 | 66 | 6,894,678 | 0 |
| 7102 | `--secure --tasks 120` | 240 | 56 | 12,367,511 | 0 |
| 7103 | [the audit](audit.md) | 300 | 60, and 26 failed commits | 1,543,604 calls, 8,629 external reads | 0 |
| 7104 | the audit, with `--import-seconds 70 num.standby.replicas=1` | 70 and 150 | 42, and 8 failed commits | 490,903 calls, 4,570 external reads | a thread died |
| 7105 | `--rate 60000`, on seven machines | 240 | 77, and 19 from outside | 11,632,014 | 0 |
| 7106 | commit 773931f; `--rate 60000` | 120 | 36 | 3,630,615 | 0 |
| 7107 | commit 773931f; the audit | 120 | 23, and 20 failed commits | 1,197,740 calls, 5,755 external reads | 0 |

Seed 7104 failed, though no answer was wrong and no input lost. An instance that was still on RocksDB
was paused for 7 s, and its transactions time out after 6. The broker aborted one, and answered its
commit with `InvalidTxnStateException`, which Streams takes as fatal. The thread was replaced. No store
of Tidemark's was in that process yet, but we know of nothing that would spare one that has them.
The audit is unchanged, so it can fail that way again.

In seed 7102, the search for orphans took 64 of its 90 s.

In seed 7105, power went twice under the log, twice under storage, 3 times under a node and once under
all nodes. There were 7 cuts, 4 of them one-way, and 3 pauses of up to 30 s. One node of four was
destroyed. `verify` passed, and again after all machines had lost power and the nodes' disks were
wiped: 18 partitions agreed with the log, and 18 had been trimmed.

## After trims in steps, and flushes that overlap

Someone who wrote none of the code listed the promises of the README and the documents again, and
compared them with chaos and the audit. Each is in [the guarantees](../docs/guarantees.md) with its guard or its gap. They then read the changes from
1dd7f20 to bd3a007: above all the trim, the sieve, overlapped flushes, held replies, idle tasks and compactions for room.

That found no wrong answer, and nothing that sticks. It found one waste: a read's first round had grown to 256
lookups, which for the largest values is 2 GB for a reply of one. It is 64 again.

On a release build of bd3a007, side by side on 16 cores, each seed once:

| seed | how | seconds | faults | operations | violations |
| --- | --- | --- | --- | --- | --- |
| 8201 | `--rate 60000 --timeout 90s` | 300 | 79 | 7,517,840 | 0 |
| 8202 | `--secure --tasks 120` | 300 | 68 | 12,531,882 | 0 |
| 8203 | [the audit](audit.md) | 300 | 61, and 22 failed commits | 1,736,401 calls, 10,776 external reads | 0 |
| 8204 | the command below | 300 | 68 | 4,374,008 | 0 |

Each kind of chaos's faults struck twice or more. In seed 8202, it took 62 s for every task to make its 20 commits
after the faults, and 53 s to search for orphans. Each may take 120.

**The usual load hardly reaches the new paths.** Flushes overlapped in 2 and 4 seconds of the first two runs. With few
tasks and slow storage, tails grow longer, and they did in 44:

```sh
tidemark chaos --seed 8204 --seconds 300 --tasks 4 --rate 400000 --timeout 90s --faults storage_slow,\
storage_down,storage_stop,storage_throttles,storage_loses_answers,storage_applies_puts_late,node_kill,node_stop,\
every_node_wiped,store_drop,task_move,worker_kill,old_owner_wakes,read_answer_below_the_floor,node_drain_and_join
```

No counter shows a trim that stops halfway, so a build of ae7a584 was made to count them. Its runs took 200 s each,
and had no violation. Nor had seed 8190, with 3 tasks for 100 s on a build of about that time.

| seed | how | trims that stopped halfway | operations |
| --- | --- | --- | --- |
| 8191 | as 8201 | 15 | 5,246,748 |
| 8192 | as 8204 | 260 | 7,520,823 |
| 8193 | as 8201, with steps of 8 records, and reads of 16 queries taken as large | 113,334 | 6,413,921 |

Chaos had no dormant task then, since its few tasks seldom shared a slot and all were busy. [The last check](last-check.md) added them.

## Tests that were changed after they failed

Each was read by someone who did not change it. Most were changed before their first commit, so the
old form is known only from its author's account.

| change | as strict? |
| --- | --- |
| The cluster's tests went from 256 slots to the default. | No. With 256, one test fails: 15 s after a death, the survivors hold 7, 8 and 8 of 24 tasks. `a_death_is_evened_out_where_the_slots_wrap_around` has that case again. It allows 30 s to even out, with the same limit on stalls. |
| A busy loop in the world of those tests was fixed. | Yes, as far as can be seen. Pauses and deaths still take effect, and writers are counted at each tick. |
| The checker's ledger passes a marker without waiting for the next transaction. | Yes. It skips only offsets that hold no committed record. |
| A doctored history could break other promises beside its own. | No. Half a commit in the log was "caught" by a segment's digest, whatever the ledger did. Now it must break only its own, but for three cases that name the check that they mean. |
| The fuzzer skips its memory check after a panic. | Yes. The panic fails the round. |
| A listing that starts after `b/1` leaves out the folder `b/`. | Yes. It is still an exact comparison, and S3's reference says so. |
| The tree's model test published once more before it looked for orphans. | It was not. The publish is gone again. |
| The simulation no longer removes a partition's last object. | No, but nothing could pass the old form. The guarantees now state that limit. |
| The benchmark called an owner stale only once its successor had committed. | No. The old form blamed an owner that had no successor yet, but the new one excused too much. An owner is now stale once its successor has opened. The successor's replay is still excused there, and chaos and the simulation cover it. |

A second review followed the last fixes. It found the three tightenings above sound. The case of 256
slots still has more time than at first, and the benchmark still excuses a successor's replay.

| change | as strict? |
| --- | --- |
| `cold_nodes_take_over_from_saved_hot_sets` lost its bound of 150 GETs, after it got 160. | No, and it stays weaker: it shows only that real nodes load hot sets. In virtual time, `a_new_primary_loads_the_hot_set_and_catches_it_up` allows a tree no GET for a read. With the hot set spoilt by hand it took 396, and failed. The sizes and one bound of those tests were tuned as they were written. |
| Two tests of long compactions now interleave their keys. | Yes. Compactions now pass disjoint files through, so the old keys made no long compaction. The bounds are the same, and each test asserts that its compaction was long. `a_standby_keeps_the_files_that_a_compaction_passes_through` has the old keys. |
| The disk cache's restart test marks its whole file as wanted before it counts free bytes. | Not quite. A torn or removed file that was still counted would have passed as room. Now it marks those too. |
| `a_replay_that_compaction_overtakes_stops_the_open` now starts from a store with a row. | No. It left no test of a replay from empty, which is what the fix changed. A new test has all three cases. With a log that hides its compaction, the deleted row came back and it failed. |
| The benchmark no longer catches a commit that wrote nothing as a stale segment. | Yes. Such a commit has no segment, and the task is caught at its next. The tests still require stale segments to be tried. |
| `failover` went from 4 nodes, 3 GB and 64 GB of disk to 8, 4 and 128. `rolling-restart` went to 6, 4 and 96. | No. The targets are the same, but `failover` loses a quarter of its nodes and not half, and its first failure is not fixed. That form is back as `failover-tight.toml`. `rolling-restart` stays easier. |
| After seed 9120, the simulation waits until each partition is written again before its owners go idle. | Almost. The old form was wrong: an owner with no tail is silent, so it cannot know of a drop. Every check stays. But a partition that was never dropped now gets that write too, so none goes from the faults to the last checks unwritten. Waiting only for dropped ones would keep that case, and it now does that. |
| A scenario that freezes a worker keeps three workers at any scale. | Yes. Tasks need two others to move between. |

A third review read each change to a test or a scenario from commit 8d31e98 to 85c9bc4. First, what
the earlier ones had found weaker:

| test | restored? |
| --- | --- |
| `a_death_is_evened_out_where_the_slots_wrap_around` | Yes. It has 256 slots and 15 s again. |
| `cold_nodes_take_over_from_saved_hot_sets` | Yes. It allows under 150 GETs again, and its scenario never changed. |
| `failover`, `rolling-restart` | Yes. Both have [their first forms](room.md) again, so `failover-tight.toml` is gone. |
| The benchmark excuses a stale owner during its successor's replay. | No. Chaos and the simulation still cover that. |

| change | as strict? |
| --- | --- |
| `cold-cache` went from 4000 MB of memory to 3400. | Stricter. |
| The tree's model test read last, after it had counted the files. | Not quite. A hot set that this read left as an orphan would have passed. It now reads, settles and then counts, with the same seeds. |
| `replies_that_are_never_read_do_not_pile_up` lost its bound on resident memory, with no note. | No. The rest trusts the node's own count. The bound is back, and passed 5 times of 5. |
| `a_long_scan_outlasts_the_drain_of_its_primary` lost its write in mid-scan, with no note. | No. The new primary no longer wrote while the old one served the scan. The write is back, and passed 13 times of 13. |
| The benchmark's liar spoils one row each time that it is read, and not just once. | Almost. It is still one byte of one row, but a check that looked at only some reads could now pass. The reason, that a slow answer is dropped unseen, was never traced. |
| In an outage that hangs, the S3 stand-in reads a request's body first, and drops it if its caller gives up. | Almost. Such puts used to land after the outage. Late puts remain a fault of their own, in chaos and in the simulation. |
| The disks of the tree's tests and of the simulation evict unwanted files first. | Yes. The real one does too, and the simulation must now reach seven more situations. |
| `RocksDbComparisonTest` flushes Streams' own cache before it reads backwards, and leaves out prefixes that end in `ff`. | No, but Kafka's own stores fail those cases. The audit has both, with that cache off. |
| `reads_that_wait_are_bounded_however_often_their_caller_comes_back` waits for a last reply, and not for counters. | Stricter: over 20,000 must be refused, where one did. |
| The Java tests' input producer has one request in flight. | Yes. No store takes part in that. |
| `FaultTest` gained a restart of the broker, and lost it again after it hung. A kill had failed before that. | No. It is as strict as at first, but nothing replaces that step. Its author saw the lone broker lose markers with RocksDB alone after a kill, but ran no such control for a clean restart, and knows no cause. The audit only pauses the broker. |
| All the others | Yes. They add cases, or follow a change of an interface. |

The reviewer made one other change. Chaos's search for orphans listed the
bucket once, and then verified each partition in turn. With 360 partitions, some hot set was always
replaced in between, or so it seems: see seed 303 above. A retry now goes on from the partition that
differed. Each must still match exactly, within the same time limit. Someone else read that change,
and found it as strict for each partition.

A fourth review read the changes from 85c9bc4 to 440b83e, and the broker's restart again. No scenario changed.

| change | as strict? |
| --- | --- |
| `FaultTest` lost its restart of the broker. | No. Nothing replaces it, so no test restarts a broker under a job. But the step was wrong, since no store could pass it reliably: see below. A restart while no transaction is ending might replace it. |
| `CommitTimeoutTest` ends its faults after three timeouts and a commit, and then runs calmly to 8,000 events. It had no note. | Almost. The comparison is the same, but fewer commits may fail. The old form was wrong: in one run of two, even RocksDB's output was too short to compare. With the guard taken out, the new form failed in only one run of two, so it is a weak test. |
| Three checks were put back, and the audit's nodes got small files. | Yes, or stricter. |

The missing control was run with 16 plain producers that commit and abort in turn, on Kafka's own
`kafka.Kafka`, with no class of Tidemark's. In 8 clean restarts, 2 of 6,313 confirmed commits were
lost in whole or in part, and 2 aborted transactions showed as committed. The example's launcher gave 2 and 6.
While it shuts down, the broker finds no leader for a marker, logs that the partitions are "likely
deleted already", and skips it. It logged that for each of the four producers. Kills were not tried.

A fifth review read the changes from 1dd7f20 to bd3a007. No fault scenario, limit or seed changed, and all mutants still apply.

| change | as strict? |
| --- | --- |
| `peak` gives its tasks 1,300 MB of cache, where they had 600, and seats them by primary. It had no note. | No, it is easier, and its figures do not compare with earlier ones. It has no fault, and its targets are the same, 8 times memory included. The peers get that memory too. |
| The client's model test trims by records, and no longer by batches. | Yes. It failed when a step hid its records from the cache, and when the last step did. |
| The simulation ends a compaction's stage after one file, stops primaries just then, and audits each first stage. | Stricter. It must reach six more situations. |
| The ledger no longer asserts that one flush runs at a time. | Yes, for what is now allowed. It asserts that none begins beside an open or a drop. |
| All the others | Yes. They add cases, move a test's rig, or follow a change of an interface. |

## Wrong guesses

- The first run reported records that nobody had submitted. The fault was the checker's. When the
  log was told before a new owner's record, its ledger stopped short of a marker, and the owner and
  the ledger waited for each other. `a_log_that_is_told_before_the_owners_record_changes_nothing`
  guards that.
- A jump of the clocks was counted only if a node read the time. Nodes often go through a whole jump
  without reading it. It now counts if any process does, and the nodes' reads are reported apart.

## After the two last fixes

Two fixes came after `bd3a007`, and each time someone who wrote none of the code ran chaos again, for 240 s and once for each seed.

| commit | seeds | faults | operations | violations |
| --- | --- | --- | --- | --- |
| `bd3a007`, on seven machines with cuts and power loss | 8317 | 105 | 10,056,689 | 0 |
| `7cc27c5` | 731904, 58213 | 63, 58 | 5,697,586, 10,895,977 | 0 |
| `428373f` | 582917, 736041 | 58, 57 | 7,568,182, 9,048,225 | 0 |

The second of each pair had `--secure --tasks 120`, and its recovery took up to 92 s of the 120 allowed. In the last pair four drains timed out, which is no violation. One
met stopped storage, and the others were not examined.

Two tests failed on the way. `a_standby_that_does_not_fit_its_disk_is_told_of` found a real race, which a pause put in the gap made certain: a review of
the disk's places could run before the file that caused it was counted. The store was fixed. The Java `FaultTest` never began, since another connection had taken its broker's
port. Ports now come from below those that the system hands out, and the reviewer found the test as strict.
**Later** one was taken all the same, and ports are now [kept bound](last-check.md#tests-that-passed-by-luck).
