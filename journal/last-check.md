# The last check

Someone who wrote none of the store, and did not read its code, listed anew what the design, the README and `docs/`
promise. Then they recorded what clients sent and got back while things failed, and checked that against the list.
*Chaos* is [the record of Rust clients](chaos.md), and *the audit* [that of a Kafka Streams job](audit.md).
A check in bold is new.

## The promises that a recorded run checks

| promise | chaos | the audit |
| --- | --- | --- |
| A committed update is never lost, even with every node and its disk. | Each commit is in the log. All rows are read back after a wipe. | the same, and each input counts once |
| The store is an exact prefix of the log: no aborted record, no gap. | each external read and each segment | each external read |
| A segment at another offset is refused, and one in parts applies whole. | forged segments; values of 300 KB | |
| A task reads its own writes, by every kind of read, cached or prefetched. | each read; **batches of 512 to 6,000** | each read |
| A reader gets the offset that it names, or waits. A scan is at one offset. | each external read; **large ones too** | each page |
| A superseded owner, a late open and a late import are refused. | traps and forgeries | only by their effect |
| A primary that has lost its lease accepts nothing, and deletes nothing live. | primaries that wake in a compaction, in a delete, or with their owner | only by its effect |
| Slow or absent storage delays writes, and drops none. | all checks, through eight faults of storage | the same, through three |
| Durable offsets never fall. Epochs never start over, even after a drop. | each report of one | durable offsets |
| Rows expire by stream time, whatever the wall clocks say. | each read, while clocks jump | windows and sessions |
| An old, corrupt, full or empty cache disk changes no answer. | all four | old and empty |
| A task can move to any worker. Nothing sticks once faults end. | moves; the five steps of recovery | moves; recovery |
| An idle owner sends its tail to a new primary. | yes | yes |
| A dormant task is right when it is next used. | **left behind by a move or a death, then read, moved or resumed** | |
| A drain ends, and exits with 0. | **each drain that it waits for** | that it ends |
| No tree has over 12 runs. | **each description** | |
| Dead files are deleted, and live ones pass their checksums. | after the faults | |
| TLS and tokens change no answer. A token is replaced unnoticed, and then stops working. | `--secure`; **replaced while nodes fail** | |
| No key appears in a log. | all logs | |
| Only what the producer committed leaves. A failed commit costs no thread. | lost commits and answers | four failures; **commits sent after their timeout** |
| An import is an exact prefix, and yields to the first owner. | the refusal | `--import-seconds` |
| A Streams standby fences nobody. | | `num.standby.replicas=1` |
| `verify` finds a sound store sound. | after the runs on separate machines | the same |
| A guessed prefix, and the bounds of the files that a primary reports, change no answer. | **`--streams`** | |
| `read_batch`, `read_some` and a scan after its prefetch answer as single reads do. An abort undoes appends. | **`--streams`** | |
| A segment that leaves out overwritten records gives the same state. | **each segment that fits one message; `--large`** | |
| A replay that streams, and a tail that is sent in slices, lose nothing. | **drops and takeovers** | takeovers |
| A node that is short of memory, or has no disk, answers the same. | **`--large`, with a node of 128 MiB** | |
| With `at_least_once`, a task begins with all that its changelogs had. So it does with `group.protocol=streams`. | | **both** |

Only the simulation checks that a write beyond `max_transaction_bytes` is refused and changes nothing.

## Those that none does

[The guarantees](../docs/guarantees.md) name the other tests that guard these.

- **Times and sizes:** a move in seconds, reads under 10 ms, the GET budget, memory, and that an idle partition makes no
  requests. The benchmark measures them.
- **That a death or a rolling restart fails no request.** Chaos allows `Retry` at any time.
- **Damage in the bucket:** `Corrupt` and never "absent", `rebuild`, `reset-placement`.
- **A log that is compacted, is another, or has lost records.** Monotonic clocks that drift.
- **Rights and limits:** one job's token on another job, hostile callers, new certificates, and keys and values of the largest sizes.
- **Of Kafka Streams:** the DSL's operators, interactive queries, going back to RocksDB, what is refused at the start, and TLS.
- **New in Kafka Streams:** rehearsals, learned keys, retention of key-value stores, windows that are emitted on close, the assignor,
  Spring Boot, and versions before 4.4. Tests without faults guard them, and [the matrix](kafka-matrix.md).
- **Of rollouts:** when `/ready` says 200, and that a drain hands over cold after its timeout.
- **Of operating:** old formats, status, metrics, alerts, exit codes and settings, and when `drain` says that a node has left.
- **How, and not what:** that a standby answers for a silent primary, that a move is warm and its target is at the floor, and that an
  outage of storage moves no task. The runs check only the answers.
- **Refusals:** of storage without conditional writes, and of an open with other settings.
- **Rare paths:** corrupt hot sets, transactions larger than memory, views that expire, an interrupted import, and the Rust client on Kafka.
- **By no test at all:** real S3, GCS and Azure, a replicated Kafka, Docker and Kubernetes.

## What it found

No run gave a wrong answer or lost an update. Two promises of recovery were broken, and the store was fixed for both.

- **A drain could go on for minutes, with no fault to explain it.** Chaos used to kill such a node after 24 s, and count
  nothing. [The cause and the fix](drain-timeout.md). Of three such drains that were traced, two waited for a move target that did not
  get warm, and one was in its 20 s for open scans. The logs of the [earlier four](chaos.md#after-the-two-last-fixes) were gone.
- **A stream thread died if it was stopped just before its commit,** for longer than its transaction's timeout. It had
  happened once by chance, on RocksDB. With commits held back on purpose it happened 5 times in 6, on Tidemark. The
  client now gives up the tasks and keeps the thread. RocksDB has no such guard, so the time before the switch in `--import-seconds` can still fail that way.

With 120 tasks, the slowest step of recovery took 55 to 93 s of its 120. It is the search for orphans, which verifies 360 partitions
in turn while external readers go on. When sampled, the node of 2 MiB was at its budget of 1,000 GETs a second. The limit stays.

A warm-up that meets a corrupt cache disk can log the *object* as corrupt. That was left alone.

## The runs on the second design

Someone who wrote none of the store checked all that came after ea0c063, and repeated that on the last commit. **The simulation found two wrong answers, and two things that stuck.**
The same model fixed them, so nobody else has reviewed those fixes. No run of chaos or of the audit showed any of them.

| seeds | commit | what was wrong | since |
| --- | --- | --- | --- |
| 1000001061156, 1000001061443, 1000001062253 | 5db77d3 | **A range in reverse ended early.** It read ahead past the start of a file on disk, and took each block for the one before. | 4589899 |
| 1000001075618; 105021031 | 1f620e7; c7cd713 | **A hot set brought back a deleted row,** after a compaction had been cut short between two stages. | before ea0c063 |
| 1000001072029, 1000001072514 | 1f620e7 | A row cache's catch-up waited for a turn at every block, and kept dead files for ten minutes. | not traced |
| 1000001072429; 1000001091085 | 1f620e7; c7cd713 | A standby that had inherited open files never called itself warm, and was polled for ever. | not traced |
| 105004316 | 687b240 | The simulation itself put an old manifest back over a newer one. | before ea0c063 |

A seed is one history only on one commit. So each of these but the first three was run again on its own commit with only the fixes added, and passed.
The wrong answers have [directed tests](regressions.md). Manifests that were written before the second fix do not say that a run is half done, and keep that risk until it is compacted.

### On the last commit

A release build of ce5bf28, whose code is that of 91217ad. Each seed ran once. **No answer was wrong and no update lost. One seed of the simulation failed.**

| seed | run | checked | faults | violations |
| --- | --- | --- | --- | --- |
| 1060001 | `chaos --rate 60000 --seconds 300 --timeout 90s` | 6,589,238 | 73 | 0 |
| 1060002 | `chaos --streams --secure --tasks 40 --rate 60000 --seconds 300` | 5,151,374 | 59 | 0 |
| 1060003 | `chaos --large --tasks 6 --rate 90000 --seconds 280 --timeout 300s`, with only drops, restores, kills, wipes and slow storage | 5,543,254 | 83 | 0 |
| 1060004 | `chaos --large --tasks 40 --rate 600000 --seconds 720 --timeout 600s`: 87,000 updates a second, and 4 GiB on a node | 72,719,124 | 139 | 0 |
| 1060005 | `audit --seconds 300 --delay-one-commit-in 1000` | 1,874,159 calls, 9,427 external reads | 60 | 0 |
| 1060006 | `audit --seconds 200`, with `at_least_once` and `group.protocol=streams` | 1,563,855 calls, 4,497 external reads | 41 | 0 |
| 1000001200000 to 1000001217999 | the simulation, with stream jobs | 18,000 histories | | 0 |
| 106000000 to 106011999 | the simulation | 12,000 histories | | **1** |

**Seed 106011276 failed,** with "the durable offset stays behind". A rebuild had fenced an owner, which then committed once more to its log. The simulation sent it to rest
58 ms later, before the node had refused its segment, so it made no further call and nobody opened the task again. The commit is safe in the log. We took this for a fault of the
simulation. It was one of the client, and [has been fixed](bugs/last-commit-misses-a-rebuilt-store.md).

### The runs before those

Each seed ran once. Chaos ran on a machine of 8 cores, up to three runs at a time, and the audit on a busy shared one.

| commit | run | checked | faults | violations |
| --- | --- | --- | --- | --- |
| 687b240 | chaos, seeds 1050001 to 1050004 and 1050006 to 1050008 | 56.6 million operations | 380 | 0 |
| deb3d64 | **chaos for 30 minutes:** `--seed 1050009 --large --tasks 40 --rate 600000 --seconds 1800 --timeout 600s` | 240.5 million operations | 304 | 0 |
| c7cd713 | chaos, seeds 1050012 to 1050014 | 23.9 million operations | 204 | 0 |
| 7a633f4 | chaos, seeds 1050016 to 1050018 | 17.8 million operations | 187 | 0 |
| 304cf07 | chaos, seed 1050019, `--large` | 75.6 million operations | 95 | 0 |
| 687b240 | the audit, seed 1050005 | no verdict | | |
| deb3d64, 5db77d3 for Java | the audit, seeds 1050010 and 1050011, the second with `at_least_once` and `group.protocol=streams` | 2.9 million calls | 98 | 0 |
| 304cf07, 7a633f4 for Java | the audit, seed 1050015, with an import and standbys | 656,589 calls | 51 | 0 |
| 687b240 | the simulation: 300 seeds from 1000001050000, 6,000 from 1000001051000, and 5,000 from 105000000 | | | **1** |
| 5db77d3 | 3,000 from 1000001060000 | | | **3** |
| 1f620e7 | 6,000 from 1000001070000 | | | **4** |
| c7cd713 | 12,000 from 1000001080000, and 12,000 from 105010000 | | | **2** |
| 304cf07 | 14,000 from 1000001100000 | | | 0 |

**The long run missed its rate.** A third of the peak is 500,000 updates a second. It made 115,000, with the nodes, the workers, both stand-ins and the checker on
those 8 cores. One node came to hold 7.1 GiB of files, and the nodes had 128, 512 and 1,024 MiB of memory. Its logs were trimmed, so it had no drop, restore or copy of
the bucket. The shorter runs with `--large` had some.

In seed 1050005 the storage stand-in died while it was frozen. The shell that had started the audit ended just then, and a frozen process then gets SIGHUP. A small experiment repeated that.

### What the runs reached

Builds of 7a633f4 that count how often each line runs made seeds 1050016 to 1050018, and 400 seeds of the simulation. Together they ran 3,963 of the 4,054
lines in `crates/` that had changed since ea0c063.

| how often | chaos | `--streams` | `--large` | the simulation |
| --- | --- | --- | --- | --- |
| an owner guessed a prefix | 51 | 86 | 33 | 665 |
| a scan looked for its prefetched page | 10,275 | 237,574 | 3,751 | 50,465 |
| an abort undid an append | 14,262 | 76,924 | 69,156 | 118,024 |
| the files' bounds spared a range its node | 8,771 | 30,395 | 2,644 | 16,140 |
| several blocks came in one read of the disk | 33,226 | 123,708 | 12,352 | 103,443 |
| a flush merged runs | 270 | 404 | 1,468 | 3,130 |
| a compaction copied a large row | 14 | 0 | 0 | 19,469 |
| a compaction was split by key | 0 | 3 | 1 | 2 |
| a segment of a replay streamed | 0 | 6 | 157 | 789 |
| a segment left out overwritten records | 0 | 0 | 12 | 1 |
| a tail was set to go in slices | 6,558 | 4,961 | 3,741 | 28,388 |
| a read was hedged | 5,386 | 6,337 | 1,174 | 11,788 |
| a node without a disk made a prefill | 231 | 230 | 105 | 330 |
| work had to wait for memory | 60,940 | 97,249 | 1,266 | 128,917 |
| a write was refused for its transaction's size | 0 | 0 | 0 | 161,186 |

Split compactions and shortened segments are rare, so they are checked least. Never reached: rows of many megabytes in a compaction, and a young run that is loaded whole into the block cache.
Not checked: the bound on memory, power loss, and separate machines. Also left alone: a primary that catches up while it saves a hot set seems to load the older one again, which costs only GETs.

### Changed tests

Each change to a fault test since ea0c063 was read. No scenario of the benchmark changed.

| change | as strict? |
| --- | --- |
| The client's model test prefetched before each scan. | **No.** Its second scan met known rows, so none went to a node unprepared. Restored. |
| 119f4ef: a claim excuses overlapping segments in the simulation. | **Not quite.** Any node's claim did. Now only that of the node that took them. |
| `FaultTest` compares no output with `at_least_once`. | That mode is new, and the audit checks it. With transactions it also freezes a broker. |
| ba38e00 took out the test of how many lookups wait on a node without a disk. | **No,** since the bound stayed. Restored. |
| Two Java tests write more or have less memory, to fill larger tails. Some tests of the tree have less memory, to prevent a prefill. | Yes. |
| The checker takes a segment that has exactly the last record of each key. | It had to, after 7e92c06. Five planted forms in between are caught. **By the reviewer, and unreviewed.** |
| The simulation puts a corrupt manifest back only if it is still there. | Whatever replaced it was checked as it was written. **By the reviewer, and unreviewed.** |

`scripts/mutants` caught 42 of 44 on 5db77d3. One named its test wrongly, and the other's test hung where it should fail. Both were mended. A third now also takes out the second fix above, which hid it.

## The runs on the new read path

Someone who wrote none of the store ran these on `93d5877` and `13324f7`, each seed once. **No answer was wrong and no update lost. Two seeds of the simulation failed.**

| run | checked | faults | violations |
| --- | --- | --- | --- |
| chaos, seeds 810501, 810502 and 810504 to 810507, three of them with TLS | 23.5 million operations | 153 | 0 |
| the Kafka Streams audit, seed 810503 | 467,439 calls | 24 | 0 |
| a model of `read_batch` and `read_some` on real nodes, with lost spills | 20.9 million answers | 154 | 0 |
| the simulation, seeds 81050000 to 81071999 | 22,000 histories | | **2** |

- **Seed 81053808:** a rebuild whose open arrived late called the log corrupt. It is fixed, and among the seeds that the tests run.
- **Seed 81053228 still fails.** The planner moves a task 82 s after its load has ended, and the scans for orphans that follow leave no 30 s of silence in time.

Not checked: the bound on memory, power loss, separate machines, and direct I/O. The fix came after these runs. A reviewer ran all 43 mutants. One had stopped being caught, and its test is
stricter now. `a_standby_has_all_of_a_long_compaction_on_disk_when_it_switches` had its timing changed when compactions got faster, so a standby that joins during one is no longer tested.

## The runs on the final code

A release build of d72bcc6, run by someone who wrote none of the store. Each seed ran once. The options, the machines and the faults
from outside are as [in the next section](#the-runs-on-fecd049). The machine was busy with other runs. **No answer was wrong and no update lost, but one run failed.**

| seed | as | seconds | faults | checked | violations |
| --- | --- | --- | --- | --- | --- |
| 960001 | 930001 | 300 | 66 | 6,232,613 | 0 |
| 960002 | 930002 | 300 | 57 | 13,543,635 | 0 |
| 960003 | 930003 | 300 | 64, and 27 failed commits | 1,954,043 calls, 10,174 external reads | 0 |
| 960004 | 930004 | 60 and 150 | 41, and 11 failed commits | 734,078 calls, 4,995 external reads | **a thread died, on RocksDB** |
| 960005 | 930005 | 180 | 23 | 6,786,992 | 0 |
| 960006 | 930006, on separate machines | 270 | 66, and 21 from outside | 8,382,503 | 0 |
| 960007 | 930007, beside it | 270 | 19, the same 21, and 26 failed commits | 1,187,170 calls, 3,547 external reads | 0 |
| 960008 | the command below | 180 | 30 | 5,925,350 | 0 |

```sh
tidemark chaos --seed 960008 --seconds 180 --tasks 40 --rate 60000 --timeout 90s --faults node_drain_and_join,\
node_kill_in_a_drain,move_target_fails_in_a_move,store_drop,old_primary_wakes_after_a_drop,storage_slow,node_stop
```

**Seed 960004** is [the known case](#what-it-found). An instance was stopped for 14 s, 35 s before the job switched to Tidemark, and stock Streams took the
broker's answer to its commit as fatal. Only Kafka's code was on the stack, so there is nothing of ours to fix. We neither loosened the audit nor ran the seed again.

All 51 kinds of fault struck. Of 34 drains none timed out, and the longest took about 63 s. After a last loss of power and a wipe, `verify` found that 30 partitions
agreed with their logs, and 18 had been trimmed.

The same eight ran on ccbdc2e, the commit before, as seeds 950001 to 950008. Another model ran those, and compared the list above with the documents anew. They found no violation. But
with 120 tasks, recovery's first step took 87 s there and 59 s here, against 25 to 49 before. In 960002 a node with no disk was at its budget of GETs all that time. The machine
was also busier than before, but a regression is not ruled out.

## The runs on fecd049

A release build, run by a second model, which wrote none of the store. Each seed ran once. The first five shared
8 cores, three at a time.

| seed | how | seconds | faults | checked | violations |
| --- | --- | --- | --- | --- | --- |
| 930001 | `chaos --rate 60000 --timeout 90s` | 300 | 65 | 10,603,923 | 0 |
| 930002 | `chaos --secure --tasks 120` | 300 | 61 | 14,541,046 | 0 |
| 930003 | `audit --delay-one-commit-in 1000` | 300 | 59, and 19 failed commits | 1,442,509 calls, 7,626 external reads | 0 |
| 930004 | `audit --import-seconds 60 --delay-one-commit-in 500 num.standby.replicas=1` | 60 and 150 | 42, and 12 failed commits | 584,463 calls, 4,481 external reads | 0 |
| 930005 | the command below | 180 | 22 | 5,467,728 | 0 |
| 930006 | `chaos --rate 40000 --timeout 90s`, on separate machines | 270 | 66, and 21 from outside | 6,860,752 | 0 |
| 930007 | `audit --delay-one-commit-in 1000`, beside it | 270 | 19, the same 21, and 21 failed commits | 1,089,290 calls, 3,100 external reads | 0 |

```sh
tidemark chaos --seed 930005 --seconds 180 --rate 60000 --timeout 90s --secure --faults idle_tasks_wake,\
idle_tasks_move_without_prewarming,idle_tasks_lose_their_primary,token_replaced,node_drain_and_join,\
node_kill_in_a_drain,worker_stop,cut_worker_node_one_way,storage_slow
```

Each of chaos's 51 kinds of fault struck. A dormant task was seen left behind 14 times, and 2 of those then lost their primary. There were
1,960 large reads by owners and 265 from outside, 2 new tokens, and 9 late commits. 66 segments were too old to check.

**Separate machines.** There were nine: four nodes, storage, the log, the broker, the Rust workers and the Streams
instances. They were [started as before](chaos.md#on-separate-machines), and both jobs used the same nodes. Power went twice under storage, twice under the
log, twice under a node and once under all nodes, whose disks were then wiped. There were 9 cuts, 6 of them one-way, and 4 pauses of up
to 30 s. One node was destroyed for good. In the end storage, the log and the nodes lost power again, and the nodes' disks were wiped.
`verify` passed: 30 partitions agreed with their logs, and 18 had been trimmed. The broker was paused and cut off, but never lost power.

## The runs before that

Seeds 910006, 910010 and 910011 ran a second time, to check the fix. No other was repeated, or is left out.
After those on 4f3d55e, [the fuzzer](fuzzing.md#the-last-run) led to one more fix, so the whole check was run again.

| seed | store | how | seconds | checked | violations |
| --- | --- | --- | --- | --- | --- |
| 910001, 910002 | 2e44860 | as 930001 and 930002, with the old checks | 300 | 7,137,479; 11,996,870 | 0, but three drains timed out |
| 910003 | 2e44860 | only drains | 70 | 1,341,531 | 0 |
| 910004 | 2e44860 | the audit, with one commit in 60 late | 40 | 81,168 calls | **5 threads died** |
| 910005 | before c14cf79 | dormant tasks | 200 | 5,772,723 | 0 |
| 910006 | before c14cf79 | drains, with 40 tasks | 200 | 8,635,258 | **a drain never ended** |
| 910007, 910008 | before c14cf79 | the audit, on a cluster started by hand; as usual | 15; 300 | not kept; 2,705,633 calls | 0 |
| 910009 | b49c2e0 | new tokens, with kills, stops and cuts | 200 | 5,139,872 | 0 |
| 910010, 910011 | b49c2e0 | as 930002 and 930001 | 300 | 19,038,509; 8,451,044 | **a drain never ended, in each** |
| 910020, 910021 | b49c2e0 | as 930006 and 930007 | 270 | 8,283,028; 1,019,379 calls | 0 |
| 910006, 910010, 910011 | 496fd65 | as before | as before | 12,267,955; 13,578,846; 8,007,067 | 0 |
| 910012 | 496fd65 | as 930004 | 60 and 150 | 753,669 calls | 0 |
| 920001, 920002, 920005 | 4f3d55e | as 930001, 930002 and 930005 | 300; 300; 180 | 8,263,696; 14,683,401; 7,375,136 | 0 |
| 920003, 920004 | 4f3d55e | as 930003 and 930004 | 300; 60 and 150 | 1,981,545 calls; 770,496 calls | 0 |
| 920006, 920007 | 4f3d55e | as 930006 and 930007 | 270 | 8,478,301; 853,052 calls | 0 |

## Tests that were changed

The first model read each change to a test from 2e44860 to 4f3d55e. **No fault test got weaker.** No test or assertion was
removed, no scenario changed, and all mutants still apply.

| change | as strict? |
| --- | --- |
| In `CommitTimeoutTest`, the forced rebalance ends within one poll. | Stricter. That is the sequence that skips input. With the guard taken out it gave wrong output in 6 runs of 6 for its author, and in the reviewer's one run. |
| Two tests of a node's death share their ending. | Yes. The seeds, times and bounds are the same. |
| The Java tests' `Instance` can replace a dead thread. | Yes. Only one new test asks for that. |
| All the others | Yes. They add cases, or follow a move or a change of an interface. |

The changes to chaos and the audit are that reviewer's own. The second model read those, and the harness's and the fuzzer's, up to
fecd049. **No check was removed or loosened, but one moment was no longer struck:** a kill late in a drain. The gaps that this review
found have [since been closed](#tightened-after-the-runs-on-fecd049).

| change | as strict? |
| --- | --- |
| A slow drain is waited for, and must end well. It used to be killed after 24 s, and not counted. | The check is stricter. It failed three runs above, and seed 930101, whose draining node was killed by hand. |
| A kill in a drain is a fault of its own. | Narrower. It struck 6 times in the final runs, but always in a drain's first 2 s. |
| Five more kinds of fault, so a seed draws another order. | Yes. The runs of 300 s have 61 and 65 faults, and had 65 and 66. Seed 1 of `scripts/test` has 15, and had 18. Of those 18 kinds it keeps 8, and no longer meets a failing planner. |
| A revoked token must stop working. | New. It failed seed 930102, whose keyring was put back by hand. Any error passed for a refusal, so a node that was down just then was not checked. |
| Dormant tasks, large reads, and at most 12 runs. | New. The reads go through the old checks. Up to eight tasks have no external reader while they sleep. The limit on runs has not been seen to fail. |
| The audit's late commits, and its use of a cluster elsewhere. | Yes. Both are off unless asked for. The first failed seed 910004. |
| The fuzzer's node is on loopback, and the harness opens the bucket. | Yes. Limits and seeds are the same. Seed 1991 failed with the new address, and is now a test. |

Also, `node_kill_in_a_drain` did not look at how a node ended if it ended before the kill, so only a panic would have been
noticed. Seed 930103, whose node was killed by hand just then, passed. Four drains of the final runs ended that early. By their logs, each
gave up its lease in order.

## Tightened after the runs on fecd049

A third model closed those four gaps. The store did not change. The runs up to fecd049 had the looser checks, and those since have these.

| gap | now | seen to work |
| --- | --- | --- |
| No kill came late in a drain. | One attempt in three waits for 2 to 32 s. The others come in the first 2 s, as before. | Four of the seven kills below came late: after 2.2, 3.1, 8.9 and 22.3 s. |
| A node could end in any way before its kill. | It must exit with 0. | It failed seed 940101, whose node was killed by hand just then. |
| Any error passed for a revoked token's refusal. | Each node must answer `DENIED`. One that is down is asked until `--timeout` is up. | It failed seed 940102, whose node was stopped by hand for longer than that. |
| `scripts/test` met no failing planner. | Two more runs of 15 s, one with only `planner_kill` and one with only `planner_stop`. Each requires that its fault struck. Seed 1 is as it was. | All four tests of chaos passed on 8 cores and on 2. On 2, the new ones take 52 s together. |

This ran once, on a debug build and 6 cores. It had 29 faults, of which 5 were new tokens and 10 struck the planner. It checked
5,096,495 operations, and found no violation.

```sh
tidemark chaos --seed 940001 --seconds 150 --tasks 40 --rate 40000 --secure \
  --faults node_kill_in_a_drain,token_replaced,planner_kill,planner_stop,storage_slow
```

All five tokens were the workers'. So seed 940002 ran for 45 s with only `token_replaced`, `--tasks 6` and `--rate 6000`. Three of its eight
tokens were the nodes'. It checked 380,335 operations, and found no violation.

## Tests that passed by luck

The tests twice failed on another machine, by a race. So someone ran their binaries about 1,280 times, and Maven's 5 times, on 2 to 16 cores and under a load of up to 115.
A reviewer who wrote none of these changes found each test as strict as before.

| race | how often | now |
| --- | --- | --- |
| The Java example found a port free, and its broker could not bind it 3 s later. We did not see what took it. | once | The port stays bound. Of 40,000 other binds none got one of 500 such ports, against 2,252 before. |
| `chromedriver --port=0` chose a port that was taken on IPv4. | 6 starts in 200, beside 200 servers | It gets a reserved port: none in 200. |
| A test of the log measured a file while it was being replaced. | 4 to 11% of busy runs | It waits for one more answer first: none in 200. |

## A second reading of the changed fault tests

Someone who wrote none of them read every line that left the chaos harness, `FaultAudit`, `FaultTest` and the simulation's fixture and seeds since `b1693b0`, and the checker's new form of a segment.
The modes that existed keep their faults, sizes, seeds and checks. Two new modes check less than those:

- With `at_least_once`, `FaultTest` compares no output and aborts no commit.
- `chaos --large` makes a scan of everything a 32nd as often.
