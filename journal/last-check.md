# The last check

Someone who wrote none of the store, and did not read its code, listed anew what the design, the README and `docs/`
promise. Then they recorded what clients sent and got back while things failed, and checked that against the list.
*Chaos* is [the record of Rust clients](chaos.md), and *the audit* [that of a Kafka Streams job](audit.md).
A check in bold is new.

## The promises that a recorded run checks

| promise | chaos | the audit |
| --- | --- | --- |
| A committed update is never lost, even with every node and its disk. | Each commit is in the log. All rows are read back after a wipe. | the same, and each input counts once |
| The store is an exact prefix of the log: no aborted record, no gap. | each outside read and each segment | each outside read |
| A segment at another offset is refused, and one in parts applies whole. | forged segments; values of 300 KB | |
| A task reads its own writes, by every kind of read, cached or prefetched. | each read; **batches of 512 to 6,000** | each read |
| A reader gets the offset that it names, or waits. A scan is at one offset. | each outside read; **large ones too** | each page |
| A superseded owner, a late open and a late import are refused. | traps and forgeries | only by their effect |
| A holder that has lost its lease accepts nothing, and deletes nothing live. | holders that wake in a merge, in a delete, or with their owner | only by its effect |
| Slow or absent storage delays writes, and drops none. | all checks, through eight faults of storage | the same, through three |
| Durable offsets never fall. Epochs never start over, even after a drop. | each report of one | durable offsets |
| Rows expire by stream time, whatever the wall clocks say. | each read, while clocks jump | windows and sessions |
| An old, damaged, full or empty cache disk changes no answer. | all four | old and empty |
| A task can move to any worker. Nothing sticks once faults end. | moves; the five steps of recovery | moves; recovery |
| An idle owner sends its tail to a new holder. | yes | yes |
| A dormant task is right when it is next used. | **left behind by a move or a death, then read, moved or resumed** | |
| A drain ends, and exits with 0. | **each drain** | that it ends |
| No tree has over 12 runs. | **each description** | |
| Dead files are deleted, and live ones pass their checksums. | after the faults | |
| TLS and tokens change no answer. A token is replaced unnoticed, and then stops working. | `--secure`; **replaced while nodes fail** | |
| No key appears in a log. | all logs | |
| Only what the producer committed leaves. A failed commit costs no thread. | lost commits and answers | four failures; **commits sent after their timeout** |
| An import is an exact prefix, and yields to the first owner. | the refusal | `--import-seconds` |
| A Streams standby fences nobody. | | `num.standby.replicas=1` |
| `verify` finds a sound store sound. | after the runs on separate machines | the same |

## Those that none does

[The guarantees](../docs/guarantees.md) name the other tests that guard these.

- **Times and sizes:** a move in seconds, reads under 10 ms, the GET budget, memory, and that an idle partition makes no
  requests. The benchmark measures them.
- **That a death or a rolling restart fails no request.** Chaos allows `Retry` at any time.
- **Damage in the bucket:** `Corrupt` and never "absent", `rebuild`, `reset-placement`.
- **A log that is compacted, is another, or has lost records.** Monotonic clocks that drift.
- **Rights and limits:** one job's token on another job, hostile callers, new certificates, and keys and values of the largest sizes.
- **Of Kafka Streams:** the DSL's operators, interactive queries, going back to RocksDB, what is refused at the start, and TLS.
- **Of operating:** old formats, status, metrics, alerts, exit codes and settings.
- **By no test at all:** real S3, GCS and Azure, a replicated Kafka, Docker and Kubernetes.

## What it found

No run gave a wrong answer or lost an update. Two promises of recovery were broken, and the store was fixed for both.

- **A drain could go on for minutes, with no fault to explain it.** Chaos used to kill such a node after 24 s, and count
  nothing. [The cause and the fix](drain-patience.md). Of three such drains that were traced, two waited for an heir that did not
  get warm, and one was in its 20 s for open scans. The logs of the [earlier four](chaos.md#after-the-two-last-fixes) were gone.
- **A stream thread died if it was stopped just before its commit,** for longer than its transaction's timeout. It had
  happened once by chance, on RocksDB. With commits held back on purpose it happened 5 times in 6, on Tidemark. The
  client now gives up the tasks and keeps the thread. RocksDB has no such guard, so the time before the switch in `--import-seconds` can still fail that way.

With 120 tasks, the slowest step of recovery took 55 to 93 s of its 120. It is the search for orphans, which verifies 360 partitions
in turn while outside readers go on. When sampled, the node of 2 MiB was at its budget of 1,000 GETs a second. The limit stays.

A warm-up that meets a damaged cache disk can log the *object* as damaged. That was left alone.

## The runs on the final code

A release build of commit 4f3d55e. Each seed ran once. The first five shared 8 cores, three at a time.

| seed | how | seconds | faults | checked | violations |
| --- | --- | --- | --- | --- | --- |
| 920001 | `chaos --rate 60000 --patience 90s` | 300 | 67 | 8,263,696 | 0 |
| 920002 | `chaos --secure --tasks 120` | 300 | 63 | 14,683,401 | 0 |
| 920003 | `audit --delay-one-commit-in 1000` | 300 | 61, and 34 failed commits | 1,981,545 calls, 9,817 outside reads | 0 |
| 920004 | `audit --import-seconds 60 --delay-one-commit-in 500 num.standby.replicas=1` | 60 and 150 | 43, and 16 failed commits | 770,496 calls, 4,962 outside reads | 0 |
| 920005 | the command below | 180 | 24 | 7,375,136 | 0 |
| 920006 | `chaos --rate 40000 --patience 90s`, on separate machines | 270 | 58, and 21 from outside | 8,478,301 | 0 |
| 920007 | `audit --delay-one-commit-in 1000`, beside it | 270 | 19, the same 21, and 23 failed commits | 853,052 calls, 2,192 outside reads | 0 |

```sh
tidemark chaos --seed 920005 --seconds 180 --rate 60000 --patience 90s --secure --faults dormant_tasks_wake,\
dormant_tasks_stay_behind,dormant_tasks_lose_their_holder,token_replaced,node_drain_and_join,\
node_kill_in_a_drain,worker_stop,cut_worker_node_one_way,storage_slow
```

Each of chaos's 51 kinds of fault struck. A dormant task was seen left behind 12 times, and 3 of those then lost their holder. There were
1,958 large reads by owners and 297 from outside, 4 new tokens, and 12 late commits. 84 segments were too old to check.

**Separate machines.** There were nine: four nodes, storage, the log, the broker, the Rust workers and the Streams
instances. They were [started as before](chaos.md#on-separate-machines), and both jobs used the same nodes. Power went twice under storage, twice under the
log, twice under a node and once under all nodes, whose disks were then wiped. There were 9 cuts, 6 of them one-way, and 4 pauses of up
to 30 s. One node was destroyed for good. In the end storage, the log and the nodes lost power again, and the nodes' disks were wiped.
`verify` passed: 30 partitions agreed with their logs, and 18 had been trimmed. The broker was paused and cut off, but never lost power.

## The runs before that

Seeds 910006, 910010 and 910011 ran a second time, to check the fix. No other was repeated, or is left out.

| seed | store | how | seconds | checked | violations |
| --- | --- | --- | --- | --- | --- |
| 910001, 910002 | 2e44860 | as 920001 and 920002, with the old checks | 300 | 7,137,479; 11,996,870 | 0, but three drains timed out |
| 910003 | 2e44860 | only drains | 70 | 1,341,531 | 0 |
| 910004 | 2e44860 | the audit, with one commit in 60 late | 40 | 81,168 calls | **5 threads died** |
| 910005 | before c14cf79 | dormant tasks | 200 | 5,772,723 | 0 |
| 910006 | before c14cf79 | drains, with 40 tasks | 200 | 8,635,258 | **a drain never ended** |
| 910007, 910008 | before c14cf79 | the audit, on a cluster started by hand; as usual | 15; 300 | not kept; 2,705,633 calls | 0 |
| 910009 | b49c2e0 | new tokens, with kills, stops and cuts | 200 | 5,139,872 | 0 |
| 910010, 910011 | b49c2e0 | as 920002 and 920001 | 300 | 19,038,509; 8,451,044 | **a drain never ended, in each** |
| 910020, 910021 | b49c2e0 | as 920006 and 920007 | 270 | 8,283,028; 1,019,379 calls | 0 |
| 910006, 910010, 910011 | 496fd65 | as before | as before | 12,267,955; 13,578,846; 8,007,067 | 0 |
| 910012 | 496fd65 | as 920004 | 60 and 150 | 753,669 calls | 0 |

## Tests that were changed

After the runs, the same person read each change to a test from 2e44860 to 4f3d55e. **No fault test got weaker.** No test or assertion was
removed, no scenario changed, and all mutants still apply.

| change | as strict? |
| --- | --- |
| In `RevivalTest`, the forced rebalance ends within one poll. | Stricter. That is the sequence that skips input. With the guard taken out it gave wrong output in 6 runs of 6 for its author, and in the reviewer's one run. |
| Two tests of a node's death share their ending. | Yes. The seeds, times and bounds are the same. |
| The Java tests' `Instance` can replace a dead thread. | Yes. Only one new test asks for that. |
| All the others | Yes. They add cases, or follow a move or a change of an interface. |

The changes to chaos and the audit are the reviewer's own, and so are not part of this review. They add five kinds of fault, so a seed draws
another order than before. And a slow drain is now waited for, and must end, where it was killed and not counted.
