# The Kafka Streams client on every version, under broker faults

**The decision.** `scripts/kafka-matrix` runs the shipped jar on each version of Kafka, with brokers of that version. It is outside `scripts/test`,
which keeps the fault test on three brokers, and two short audits on one.

| cell | what it runs |
| --- | --- |
| `library` | the tests of the DSL, the assignor, polling, prefetch, retention, local stores and refused settings, on one broker |
| `migration` | from RocksDB to Tidemark and back, by rolling restarts |
| `faults` | `FaultTest` on three brokers: one is killed, two are restarted, and one is frozen for 12 s |
| `audit` | [the audit](audit.md) for 120 s on three brokers. One at a time is killed, frozen or restarted, beside the faults of instances and of the store |
| `compare` | [the comparison](audit.md#the-comparison-with-rocksdb) on three brokers: on RocksDB, Tidemark, RocksDB and Tidemark, for 40 s each |
| `import` | the same without transactions and with standbys, after 25 s of faults on RocksDB with an import following |
| `spring` | `SpringBootTest`, on the Kafka Streams that each Spring Boot brings |

## The runs

All were on one machine of 32 cores, whose load was one to seven times that. No run found a wrong answer or a lost write.

| commit | cells | seed | passed | what failed |
| --- | --- | --- | --- | --- |
| before `8362a94` | audits of `group.protocol=streams` | | not recorded | On 4.1 a thread never joined again, in both audits. Threads died on 4.2 and 4.3. |
| `f3d610c` | all, in 42 minutes with 4 at once | 101 | 49 of 50 | 4.3.2, `at_least_once`, streams protocol: a thread died (1) |
| `1730b8d` | *rejoins* on 4.3.2 and 4.4.0 | 103 | 0 of 4 | 8 threads died of (2), and 3 of (1) |
| `bda7993` | *rejoins* | 103 | | Stopped after two minutes: its fix had been replaced. |
| `7ba8347`, before its rebase | *rejoins* on 4.3.2 and 4.4.0 | 103 | 4 of 4 | |
| `1730b8d`, with 4.2 allowed | *rejoins* on 4.2.2 | 103 | 0 of 2 | 22 threads died of (1) and (5) |
| `d0cb71b`, with 4.2 allowed | *rejoins* on 4.2.2, `at_least_once` | 103 | 0 of 1 | 14 threads died of (5) |
| `bda7993` | audits of 80 s with an import and standbys, on 3.9.2, 4.2.2 and 4.4.0 | 104 | 4 of 6 | 3.9.2 and 4.2.2, `at_least_once`: the check itself threw (3) |
| `d0cb71b` | `import` for 80 s on 3.9.2, 4.2.2 and 4.3.2; `library` on 4.3.2 | 104 | 1 of 4 | The import ended twice (4). A new test reads its log through Log4j, which these cells lack. |
| `297a368` | **all,** in 26 minutes with 6 at once | 104 | **58 of 58** | |
| `91217ad` | `faults` and `audit` on 3.9.2 and 4.4.0 | 105 | 12 of 12 | |

The 24 audits and imports at `297a368` checked 4.2 million calls and 51,000 external reads, through 870 faults, 255 of them of brokers. No thread died.

*Rejoins* are audits in which threads give their tasks up about a hundred times:

```sh
PROPERTIES="--faults instance_stop,broker_stop,replica_stop --fail-one-commit-in 15 --instances 4" \
    SEED=103 SECONDS_OF_FAULTS=200 scripts/kafka-matrix 'audit.*streams'
```

**That it can fail without transactions.** A client that was changed to ignore a zombie's records gave 113 wrong answers in 90 s,
with four frozen instances (seed 102).

## What it found

1. **A member that is fenced during `unsubscribe` leaves a callback queued.** That runs after Streams has subscribed again, and drops
   the subscription, or sends a heartbeat that the broker takes for fatal. It is Kafka's race, and needs no Tidemark, but our threads join again more often.
   **The wrong guess** was to mend the outcome: notice the empty subscription, and join once more. That met a hang in Kafka's consumer,
   which needed a second workaround, and it could not cure the heartbeat. Now the client calls `unsubscribe` twice, and the second call runs the callback
   in time. `StreamsProtocolTest` met the race in 11 of its 12 rejoins, and with one call its thread dies in the first.
2. **A fenced member's request for its offsets throws,** and Streams asks whenever a restore ends. The client makes a timeout of it, after which Streams polls.
3. **The audit's own fault.** A task that was a standby in between keeps its processor, which then did not record where its new life began.
4. **An import ended if a broker died while it looked for the changelogs.** It now tries again for 30 s, as it does later on.
5. **On 4.2 the streams protocol loses track of its tasks' partitions** when threads join again: "No current assignment for partition", and
   "Task was unexpectedly missing". Neither was seen on 4.3 or 4.4, and we did not find the cause. So that protocol stays refused before 4.3.

The change to the audit in (3) was made after it had failed. It only adds lives to those that are checked.

## Cells that did not catch up

At `4fff414a`, under a load of 100 to 130, three cells of 4.3.2 waited 300 s in vain for the job to catch up, and 44 passed. Three had timed out before, and we had blamed
the load without showing it. The load is only a part. The figures here come from the instances' logs, and from the brokers' `__consumer_offsets` and `__transaction_state`.

### `faults` without transactions: tasks starved

One send in 8,000 fails, and the thread then gives up all four tasks. The input is 300 events a second.

| protocol | from a failure to the next record | from there to the next failure | events committed a second | the slowest task |
| --- | --- | --- | --- | --- |
| classic | 2.9 s | 2.7 s | 80 to 173 | stayed at offset 2,472 for 4 minutes, while another reached 23,140 |
| streams | 3.1 s | 3.6 s | 61 to 205, until the last minute | stayed at 6,972 for 5 minutes, while another reached 30,641 |

In the classic cell the job committed 41,000 events, and the wait needed about 10,000. **So it failed by starvation, and that was ours.** Kafka's consumer returns one
partition's whole fetch before the next one's. On RocksDB only the failed task starts again, so the others come next. We give all tasks up, which discards every fetch, and
the same partitions come first again. The guess that the first task to open takes all the time was wrong: the order of opens varied, and the tasks that ran did not.

**`InputTurns` now lets the partitions take turns at being first.** In `PollingTest`, partition 0 came first in 12 of 12 starts without it. Its first version failed the
streams protocol's cell in the same way, at a load of 150 to 270: that protocol's `unsubscribe` did not reach the thread's listeners.
**A wrong guess** was that a round ended before any task had started again. A second version mended that and passed the test by chance, so the test now wants two turns for each task.

**Under that load the job is also slower than its input,** and fair turns cannot change that. Jobs with these failures ran at once on one input:

| events committed | `5876ec2e` | `da16c1ec` | with turns and early polls | RocksDB |
| --- | --- | --- | --- | --- |
| in 75 s with a backlog, at a load of 155 to 190 | 11,792 | 12,246 | 16,919 | not run |
| of those, by the slowest task | 260 | 330 | 2,137 | |
| in 180 s under `nice -n 10`, at a load of 155, of 57,427 sent | 6,756 | 1,605 | not run | 7,613 |
| of those, by the slowest task | 0 | 0 | | 911 |

So the release starves tasks too, and RocksDB falls behind too. Each is one run, with failures at random. Why `da16c1ec` was four times slower than the release under `nice` is not known.

### `compare`: rebalances waited for a busy thread

Only commits failed during the wait. The job committed 70,000 events in those 300 s, and its slowest task ended about 8,000 short.

- **A transaction took 480 to 530 ms,** with a commit interval of 100 ms. On RocksDB, earlier in the same run, it took 300 to 430 ms. That is the load.
- **Three of the four threads were idle for 94 to 151 s.** A failed commit starts a rebalance, which waits for every thread to poll. Streams polls only when its tasks have run out of
  records. In four waits of 19 to 28 s, the fourth thread made 27 to 42 commits and the others at most 6. That rule is Kafka's, but we meet it more often, since more failures make us join again.
- **The `OutOfOrderSequenceException`s are Kafka's own:** 206 in 81 s on RocksDB, and 323 in the 300 s on Tidemark.

**`EarlyPolls` now makes a busy thread poll once a second.** That poll takes no input, or large records would pile up in front of a slow task. Holding the tasks was not enough:
each commit releases them, and a commit follows each record that takes over 100 ms. So the thread's time of its last poll is set back too.

More paused polls showed an older race in `BrokerFenceTest`. With the streams protocol, the consumer's own thread can take a partition away just before we resume it, and the
stream thread died of "No current assignment for partition". The client now repeats the call. Whether that was also (5) was not tried.

### The runs since

| build | cell of 4.3.2 | load | result |
| --- | --- | --- | --- |
| `da16c1ec` | `faults`, `at_least_once`, classic | 65 to 155 | passed |
| `da16c1ec` | `compare`, classic | 105 to 250 | did not catch up **while all instances ran on RocksDB**, at 280 to 300 of 600 events a second in the last two minutes |
| the first version | `audit`, `exactly_once_v2`, classic | 150 to 250 | passed |
| the first version | `faults`, `at_least_once`, streams | 150 to 270 | a task starved, as told above |
| the second version | the same | 130 to 165 | stopped for the last fix, after six of its steps had caught up |
| the last version | the same | 60 to 130 | passed |
| with early polls | `compare`, classic | 40 to 250 | passed on three brokers; stopped for time during the part on one broker |
| the last version | `audit`, `exactly_once_v2`, streams, on 4.4.0 | 40 to 70 | passed |

Those loads differ, so the runs alone do not show that the fixes suffice. In a `compare` with early polls, at a load of 130 to 150, transactions still took 470 to 520 ms.
Its threads were idle for 3 to 14 s of about 250, through 6 aborts where the failed cell had 19. It caught up, though in nearly all of the time allowed.

On `a0262364`, 26 cells ran to their end at a load of 25 to 160, and all passed: all of 4.4.0 but its `compare` with the streams protocol, six of 3.9.2, three of 4.0.2, and the
`library` cells of the other versions. Five more, among them 3.9.2's `compare` and its `faults` with `at_least_once`, were stopped unfinished to free the machine. The rest were not run.

### A transaction that hung after it was aborted

On `a74b3a74` all 66 cells ran, four at a time at a load of 50 to 170, and 65 passed. 3.9.2's `compare` on three brokers failed: one task never started after the faults, and our warning named an open transaction in its changelog. The brokers' files showed this:

1. A zombie wrote offsets 19,898 to 19,902, and its transaction was aborted within half a second. The coordinator's log has `CompleteAbort`, and the job went on for three minutes.
2. On all three brokers the log cleaner had removed the marker at 19,903, but kept the emptied batch, which was that producer's last.
3. The producer snapshots of broker 2, which had been killed, had an open transaction from 19,898. Those of the other two had none.

So we infer that broker 2 rebuilt its producers' state from the cleaned log, and then became the leader. No client can end such a transaction, and the guide's cure is `kafka-transactions abort`.
The test invites it: it keeps deletes for seconds, and trims the topic. We made no control on RocksDB, whose restore must wait for the same offset. The test is unchanged.

**Later:** `ReopenedTransactionTest` shows this on one broker with no Tidemark, and that a restore on RocksDB waits for the same offset.

An earlier start of the matrix failed six cells because it was given a node binary from before frames.

### All cells again

With the client of `ac44d731` and the nodes of `5d0e5947`, **all 66 cells passed** in one run, four at a time, at a load of 30 to 190. The results of any run between this and the one above were lost.

One change followed, from reading the code. A broker that was deposed during a pause may answer with its old end. An open took that for lost records, stopped the job, and advised a drop.
It now asks again for 10 s. `theOldEndOfADeposedLeaderIsNotTakenForLostRecords` failed without that. It scripts the answers: no real broker was made to give them.
A leader that stays cut off from its controller for longer can still stop the job, and the message says so.

On `6188805b`, 12 of the 23 cells of 3.9.2 and 4.4.0 passed, **one failed,** and 10 were stopped or not started for lack of time. It was 3.9.2's `compare` again: a task never started,
since its changelog had a transaction open for minutes. That looks like [the reopened one](#a-transaction-that-hung-after-it-was-aborted), but the brokers' files were not read.

**That is neither confirmed nor refuted.** Its files are lost, and it did not come again. In four more runs on 3.9.2, each replica was asked every 3 s for its open transactions, and none was seen open for 45 s:

| run | brokers killed | result |
| --- | --- | --- |
| the cell's part on three brokers | 5 | passed |
| 720 s on Tidemark at 100 events a second, with one commit in 40 failing | 32 | passed |
| 420 s on RocksDB alone | at least 7 | did not catch up, at a load of 140 |
| the cell in the run below | | did not catch up |

### A run on a starved machine

On `04057e78` the load was 130 to 340 for the first half hour, and eight cells had about 7 cores between them. No failed cell was repeated. The cells of 4.4.0 were moved ahead, by hand.

| cells | result |
| --- | --- |
| 37 | passed, among them every `audit`, `library` and `spring` |
| **14** | **A wait of 300 s ran out:** `migration`, `compare` and both `faults` with the classic protocol, on 3.9.2, 4.0.2 and 4.4.0. Later, at a load of 130 to 200, 4.4.0's other `compare` and one `faults` of 4.1.2. |
| **1** | **A thread died:** 4.4.0's `import` with the streams protocol. |
| 14 | 5 were stopped unfinished to free the machine, and 9 were not started. |

No cell found a wrong answer, but those that timed out never came to their last comparisons. The check of a first commit refused none in the failed cells.

- **In at least three of the 14, the job that was too slow was the reference on RocksDB,** which has no faults. In five others we read the committed offsets. Every task was still committing, but the job was slower than its input. For the other six, the load is only a guess.
- **The thread died on RocksDB, before the move to Tidemark.** A fenced member asked for its offsets, which is (2) above, and stock Streams ends the thread. The audit counts deaths on either engine, where `compare` counts only ours. It is unchanged.

### The oldest and the newest version

known-54 of c591417b. The client of `746c8f0f` and the nodes of `e40e0249` ran two cells at a time on six cores, which builds and tests shared for part of the time. The machine's load was 70 to 175. No cell found a wrong answer, and no thread died in those that passed.

| cell | 3.9.0 | 4.4.0, classic | 4.4.0, streams |
| --- | --- | --- | --- |
| `library` | passed | **failed:** 1 of 108 tests | |
| `migration` | passed | passed | passed |
| `compare` | **did not catch up** | **did not catch up** | not started |
| `import` | passed | passed | passed |
| `faults`, `exactly_once_v2` | passed | passed | passed |
| `faults`, `at_least_once` | passed | passed | stopped for time, after ten of its steps |
| `audit`, both guarantees | passed | passed | passed |

- **The library's failure was a new test's own.** Its consumer asserted that no record comes in a rebalance, and the test kept sending. Mended, it passed 15 times. The cell was not run again.
- **Both `compare` cells were slower than their input of 600 events a second, on either engine.** By the committed offsets, 3.9.0 did about 320 on RocksDB and 375 on Tidemark, and 4.4.0 about 205 on both. The figures for RocksDB are from 20 and 40 s. A commit took about a second.
  Every task went on committing, though some stood still for up to two minutes, probably while another on its thread worked off a fetch. So the outputs were not compared, and known-54 and known-55 still need quiet cores.
- **An earlier start,** on `176b2071`, shared its cores with a build and a whole suite. Of six cells of 3.9.0, `compare` and `faults` with `at_least_once` did not catch up. In the second, each failed send cost about 3.5 s for a rejoin, which is known-36.

On a slow broker the warning "No task of ... can start yet" also [came for tasks that ran](bugs/owner-warns-of-its-own-transaction.md).

### The cells that had no verdict

They ran on nine cores that builds and tests shared, with the nodes of `3e935fd2` but for `library`, which had an earlier build. The comparisons had `PROPERTIES="--rate 150"`, **a quarter of their input.**

| cell | client | load | result |
| --- | --- | --- | --- |
| 4.4.0 `library` | `3e935fd2` | 30 to 130 | passed |
| 4.4.0 `faults`, `at_least_once`, streams | `3e935fd2` | 130 to 245 | The job caught up after every fault. The reference on RocksDB did not. |
| the same | `d54e7262` | 65 to 85 | passed |
| 3.9.0 and 4.4.0 `compare`, classic | `feddefb0` | 120 to 245 | Did not catch up. 3.9.0 committed under 60 events a second, on RocksDB too. |
| 4.4.0 `compare`, streams | `feddefb0` | 85 to 150 | passed; a thread died on RocksDB |
| 3.9.0 `compare` | `9b50bc4b` | 65 to 110 | passed |
| the same at its full rate | `9b50bc4b` | 30 to 65 | Stopped for time after its last faults, before the comparison. |
| 4.4.0 `compare`, classic | `9b50bc4b` | 30 to 70 | Passed on three brokers. **On one, a task stopped for an operator.** |

**That stop is not explained.** After the second move to Tidemark, each open of `sprees.session/3` said that it had been behind for too long, and had rows which its trimmed changelog lacked. The other tasks kept up.
It had been on RocksDB for two minutes, and that broker forgets deletes after 30 s, so this looks like [the known stop after a long downtime](../docs/known-issues.md#stops-and-delays). Our guess is that at this rate stream time was too slow to expire those rows. We did not check that, nor repeat the run.

**known-55.** `compare --seed 12534 --seconds 40 --on rocksdb,tidemark`, at the full rate on `d54e7262`, caught up and equalled RocksDB: 104,280 events, in four minutes in all. The first run's other options are not recorded, and the two old commits were not compared.

An earlier `compare` of 3.9.0 had found [other sums than RocksDB's](bugs/regrouped-sums-differ-from-rocksdb.md).

## As a new user

Two fresh projects followed the guide. One was a fat jar with protobuf 3.21, gRPC 1.53, a global table, a versioned store and `suppress()`: on 3.9.2 with
Kafka's defaults, and on 4.4.0 and Java 25 with transactions and the streams protocol. The other was a repackaged Spring Boot 3.5 application. Both ran, and `tidemark verify` agreed.
One thing failed, and is fixed: a processor's unit test with a `MockProcessorContext` threw on 4.4.

## The Java tests of `scripts/test`

| commit | cores | time | result |
| --- | --- | --- | --- |
| `deb3d64` | 32, at a load of 100 to 170 | 6 min 51 s | passed |
| `deb3d64` | 2, on the same machine | 13 min 59 s | passed, but a RocksDB job that a test compares with took 190 of the 300 s that a wait may take |
| `297a368` | 2, with the example's tests one at a time | 8 min 51 s | passed |

The example's input flows at a fixed rate, so a test that is slowed down has more to do. Below 8 cores its tests now run one at a time.
