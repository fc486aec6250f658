# Why did CI take 40 to 50 minutes?

**The problem.** Every change waited for it, and nothing printed where the time went.

**What we found.** All of it needs about 10,500 core-seconds, which is under six minutes of 32 cores. The rest was waiting in turn. Cargo ran 76 test programs one after
the other, Maven ran module after module with two or three JVMs, and the lints came before any test. Most tests of real processes use less than one core.

**The change.** `scripts/test` builds Rust and Java side by side, and then runs 13 lanes at once. It prints each step's time and CPU. No test was dropped. Flink 1.20's tests and the model of bundles are new.

| option | verdict |
| --- | --- |
| `cargo nextest`, which gives each test a process and starts the longest first | Chosen. Doctests are a step of the lint lane. |
| One Maven with `-T` | A module's tests still wait for those of the modules that it uses. |
| **A Maven for each lane, each with its own build folder** | Chosen. Downloads come first and in turn, since two Mavens must not fetch one file at once. |
| Cores of its own for each lane | Not tried. Lanes end at different times, and their cores would then idle. |
| **The lowest priority for all that only computes** | Chosen: the simulations, the model and the lints. Tests with deadlines keep their cores. |

## What ran differently, and failed

The first runs were on a machine with a load of 100 to 260, which made them a good search for races. No test is retried.

| test | cause |
| --- | --- |
| Flink's `CheckpointTest` | It depended on [the order of classes](flink-versions.md#on-the-way). |
| The Java core's `LayersTest` | It knew test classes only by the default folder's name. |
| `an_open_waits_for_a_topic_that_is_just_being_made` | The test and the product both raced the topic's creation. |
| Streams' `OutageTest` | A real fault: after a commit that left the tails full, a thread did not poll. |
| `large_rows_and_floods_neither_take_the_smallest_node_past_its_memory_nor_stop_a_writer`, and the example's `FaultTest` | 21 refusals where 20 are allowed, and a job that did not catch up. Both had a fraction of the cores that they need, beside simulations at the same priority. We changed the priorities, and not the tests. |

| Flink's `SyncPrefetchTest` | Tests in one JVM shared a client, and so the first one's memory. Each that needs little now has its own. |
| Flink 1.20's `TidemarkTtlTest` | A real fault of the new jar, which was fixed there. |

## Measured

From a fresh clone with empty caches, `.ci/run` passed in 1,059 s on 32 cores, beside other builds at a load of 60 to 130. Building took 236 s of that, and the examples' lanes ended last.

Two later runs took 1,098 and 977 s at loads of up to 220, and failed. Both met faults of new code. The first also had one failure that we have not explained: in `kafka_topics_serve_as_changelogs` the only node's lease lapsed.
That was probably the load. We did not change the test.

On a quieter machine the next run passed in 718 s. The one after it, of the same code, failed three cases of Streams' `ScanTest`: scans of windows and sessions waited for a node 504 to 1,866 times, where under 100 are allowed.
Their rows were right. Those cases then passed 24 times each in JVMs of their own.

A third run of that code failed those three cases again, and two more tests. Both failed runs had nothing to build, so all lanes began at once.

| test | what it found |
| --- | --- |
| `no_caller_takes_the_smallest_node_with_a_disk_above_its_memory` | The node reached 132 and 133 MiB, above its limit. It first failed after the scheduler came. **Later** [the cause was found and mended](scheduler.md#answers-that-nothing-counted). |
| Java's `readsLeaveAPrimaryThatIsMuchSlowerAndReturnWhenItRecovers` | No round of reads went without the slow primary. This was its first failure. |

### `ScanTest`: a full node cut each read-ahead after two rows

We suspected the JVM: its direct memory, its compiler, a thread's buffer. None changed the count by one wait, nor did a node that was stopped for 30 ms in every 40. The cause was the shared node, once other classes had filled its memory.
With `--memory=128MiB` the cases fail from their second round on.

A node without a disk [cuts a range](cold-takeover.md#the-options) where its row cache ends, and reads the rest in the background. But of a page of over 512 rows the cache keeps only the first row.
So a sweep's read-ahead of 2,048 rows got two, its next one began at the row that had just been cached, and so on. Key-value stores escaped, since their misses are gets.
The node also cut when a page only waited for a loan of memory, beyond its first 16 KiB.

| waits in 10,000 rows, in rounds 3 to 6 of the three cases on a node of 128 MiB | |
| --- | --- |
| before | 275 to 2,344 |
| a cut returns the merge's rows, if those are more than the cache's | 66 to 70. It does nothing where the blocks are cold: a test of the tree still got 1 row of 16,000. |
| **no cut of a long range across prefixes, nor for a loan** | 60 to 64, as on an idle node |

### `HalfWorkingTest`: the test raced the standby

Each round asked for a flush and read at once. For an owner that asks so often, the floor does not wait for the standby, by design. A standby that is behind refuses, and that read goes to the primary.
On a busy machine the standby lost that race in about a third of the rounds. At a niceness of 12 it lost in over nine of ten, each time with one refusal. We did not see three minutes without a win, as CI did.

The product does what its protocol says, so the test now waits until the standby has the flush, and then allows the primary no read, as before.
**Not built:** to ask the standby again while the slow primary has the read. That would save such a task one slow read for each flush.

**A mistake.** The commit that made the lanes also undid the commit before it, with the two seams for bundles. No test could notice, since that one changed no behaviour. It was made again.

## With bundles as the default

Two runs in a row passed, in 1,039 and 932 s. Each built the workspace anew, beside other work. The simulations take 4,800 core-seconds, and the lanes of Flink 1.20 and of the Streams example end last.
An earlier run found a race in `clone`: Kafka confirms a transaction before its offsets show, so the command took its own records in flight for a job's. It now waits for them.
The first wait did nothing, and `RecordsInFlightTest` failed so again. It asked for all the group's offsets, as stable ones, and a broker then looks only at those that are committed already. A clone has none.
The wait now names a partition, and so does that of a split that another has overtaken. `a_groups_first_offset_is_awaited_while_its_transaction_is_open` holds a transaction open to show it.

**One failure is not traced.** `DirectMemoryTest.aClientKeepsToWhatOthersLeaveUntilTheyGiveItBack` failed once in four runs of its lane, after 5.7 s, with `the epoch is now 1, not 0` from the first open of a new job.
So the open was sent twice, and its first copy fenced the second. The tests take that to be impossible on their shared node. That node had just taken 80 MB of writes, and its log was not kept.
It may have lost its lease or been slow to answer. The test is unchanged. The next step is to keep that log when a test fails.
