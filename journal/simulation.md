# The simulation

## The problem

The model of the protocol leaves out lost and late replies, clocks, the log's faults, and the code.
Chaos on real processes has them, but runs in real time and cannot repeat a failure. We wanted the
real client, node, tree and cluster under every fault, many hours a minute, and each failure on demand.

```
cargo run -p tidemark-sim -- run --seeds 1000    # prints the seeds that fail
cargo run -p tidemark-sim -- replay 4241         # prints every event of one
scripts/mutants                                  # breaks nine rules and reverts past fixes, and expects to notice
```

## The executor

We wrote our own, of about 400 lines, rather than use turmoil, which we did not try. We need each process
to have its own clock, with an offset, a drift of up to 7% and jumps; to pause a process between any two
polls; and a choice among ready tasks that does not depend on the order in which they woke, since
`tokio::sync::watch` wakes in a random order. So the ready tasks are sorted, and the seed picks one.

A hash covers which task ran when, every message and every object written. A test compares it within
a process and across two. It was also the same for 300 seeds in two processes.

Sorting tasks does not help where several futures of one task wait on the same `watch`. Storage's gate had such
waiters, and 1 seed of 200 gave another hash on each run. The gate now wakes them in order, and 1,000 seeds gave the same hashes twice.

## What a seed does

It draws 1 to 4 nodes, tiny blocks, files, tails and caches, a workload, and some of 25 kinds of fault
(`faults.rs`). Faults start for 20 to 90 s, and overlap. Some wait for their moment: they stop a worker
between its commit and its segment, or a primary just before it swaps, deletes or writes a compaction.

Compactions swap in their output after each file, and seeds that kill or stop nodes also do so just after such a
stage. In 400 seeds, 158 compactions were seen half done, each was compared with the log, and 29 primaries were
stopped there. With stages of eight files, hardly any were.

All the while the oracle checks each read against the log, each segment and open that a node accepts,
and each manifest and delete that reaches the bucket. When the faults stop, every task must commit
again. Then the owners go idle, and one may lose its primary. Durable offsets must reach the log's,
orphans must go, and requests must cease.

The test runs 400 seeds, and fails too if one of the rare situations in its list was never reached.

## The long run

Seeds 0 to 9,999, after the fixes below: **451 simulated hours, no violation**. It took 29 minutes of
CPU in the test profile, on a shared machine.

| | count |
| --- | --- |
| owner reads, and external reads, checked | 9,336,461 and 1,054,117 |
| commits | 2,975,813 |
| takeovers | 69,869 |
| stale segments at exactly the right offset, all refused | 2,292 |
| stale segments at an old primary, all refused | 9,126 |
| answers that the floor had overtaken | 23,030 |
| manifests with 12 runs | 9,066 |
| idle owners that lost their primary | 1,587 |

## Bugs found

None lost data or gave a wrong answer. We had expected the first thousand seeds to fail by the dozen.
They all passed, which made us doubt the oracle until the mutants had run.

| seed | violation | cause | fix |
| --- | --- | --- | --- |
| 4241 | an orphan stays | A woken primary abandoned an upload, and its DELETE overtook its PUT. | The file is kept for 5 s first. |
| 5206 | an orphan stays | A woken primary abandoned its swap, and never learnt that it had lost. The new primary was idle, so did not scan for orphans. | It reads the manifest back in the background. |
| 28 | false alarm | `verify` described a store just before its first open, and took it for another log's. | It says that there is no such store. |
| 494, 699, 1979 | false alarm | The log was compacted or trimmed while `verify` read it. A first fix missed compaction up to exactly the offset compared (699). | If the log forgot anything meanwhile, the rows count as not compared. |
| 103 | false alarm | An old owner woke in its replay, after the log had dropped what its successor made durable. It said "corrupt". | It asks the log first, and says "fenced". |
| 1930 | false alarm | Two rebuilds share an epoch, and the second took the first's progress for a malformed reply. | It says "fenced". |
| 187, 436 | false alarm | A new check stops a replay that compaction has overtaken. It also stopped one from empty that had read nothing yet. | That one reads again. |

One failure was the simulation's own. In seed 8991 two faults removed a partition's only file and its
manifest, so it looked new and its epoch started over. No store could tell. Faults now leave one object.

So was seed 9120, in a later run. A store was dropped under an owner with no tail, whose next commits
happened to be empty. It never spoke to a node again, so the store rightly stayed dropped, and the check
wanted it at the log's end. Every check stays, and one more comes before the owners go idle: each
partition that was dropped must be written again.

So was seed 450, later still. A manifest was restored twice to one backup, and between the two the node claimed the partition
again and was rightly sent the same tail. The check took both for one term, since the bucket showed the same generation. It now counts the claims too.

With the first two, and the row cache and hot sets, seeds 0 to 9,999 ran again: 456 simulated hours, 10.1 million
reads, 69,000 takeovers, no violation. All nine mutants were caught again.

These seeds stay in the test. But a seed means one history only for one version of the code: any change
that draws another random number sends it elsewhere. The seeds are a record more than a guard, so each bug has [a directed test](regressions.md) too.

## Checks that can fail

Each patch in `lab/mutants` names the violation that must catch it, on a seed that passes without it.

| patch | first seed | violation |
| --- | --- | --- |
| 1, open is not durable | 0 | open answered before it was durable |
| 2, tail is dropped early | 0 | a task does not commit again |
| 3, any epoch may write | 13 | stale segment accepted |
| 4, any offset is accepted | 3 | segment accepted at a wrong offset |
| 5, lease is not checked | 22 | stale segment accepted |
| 6, manifest is overwritten | 24 | manifest went back |
| 7, stale answer is used | 2 | wrong owner read |
| 8, aborted record gets through | 0 | wrong external read |
| 9, live file is deleted | 1 | live file deleted |

Patch 7 removes both the node's check and the owner's. We also tried subtler ones once, and did not keep
them. The owner's check of rule 7 alone was caught by seed 4, tombstones dropped one run too early by
seed 0, and an old epoch honoured until the new one is durable by seed 23. A late open without a log epoch was
caught by seed 46, and a lost swap that deletes files which did land by seed 160. **One was missed** in
1,000 seeds: a lease counted from its renewal's answer, not its sending. We think that the primary's second
look at the placement after a lapse hides most of it. The cluster's own tests cover that rule.

## Trims during replays

Other seeds never both drop a store and trim its log. Those from 2000000000000 on always do: a rebuild drops a store, may die, and the log is trimmed soon after, up to the predecessor's offset.
No row may be lost, and no operator steps in. The first 4,000 found [a lost row](bugs/drop-hits-a-store-that-was-put-back.md). They have no log compaction, and no drop by an owner, which needs a checkpoint.

## Fresh seeds after the last fixes

About 6,000 seeds from 7700000 and 2000000700000 on found three failures, all in seeds that trim. None lost a row.

| seed | violation | cause |
| --- | --- | --- |
| 2000000700091 | a task does not commit again | [A manifest's charge was more than the node had.](bugs/tiny-node-cannot-load-its-own-partition.md) |
| 2000000701016 | good input refused | [A reader was told that a store which was being put back did not exist.](bugs/reader-is-told-of-no-store-during-a-put-back.md) |
| 2000000702241 | a task does not commit again | [A refused read cancelled the load that it waited for.](bugs/read-of-two-stores-stays-busy.md) |

With those fixed, at `fec5544f`, 17,000 seeds ran from 7800000, 1000007800000 and 2000000800000 on, 8,000 of them with trims. One failed, and the oracle was wrong.

In 2000000806318 a late write with a lost file landed on a restored manifest. The claim could not undo it: the fence has one lineage, and two restores of older backups had replaced the one that
overtook that write. So the claim counted the file as missing, as it should. The store was then dropped for a rebuild, and "durable offset rose on a missing file" took the predecessor's file for the replay's.
The check is there because the log may be trimmed up to the durable offset, and such a trim never brings a predecessor back. One that is ahead of the replay does, and then the file is named and the offset stands still.
`a_predecessors_missing_file_matters_only_if_the_log_is_trimmed_ahead_of_the_replay` shows both. The check now passes over a file that only the predecessor has, and counts it again once that is put back. With only that change, the seed passes at `fec5544f`.

What remains is that the log has the only copy of a lost file's rows. If Kafka trims them before a replay has them, only a backup of the file helps. A second rebuild starts from nothing, so it opens that window again.

Later runs, in release builds:

| code | seeds | failed |
| --- | --- | --- |
| `5cb87430` | 1,500 from 7900000, 1,000 from 1000007900000, 2,500 from 2000000900000 | none |
| with [manifests that are set aside](bugs/second-backup-is-taken-for-a-late-write.md) | 3,000 from 7910000, 3,000 from 2000000910000. They undid 49 late writes | none |
| `8e2b28f6` | 2,000 from 7920000, 1,000 from 1000007920000, 4,000 from 2000000920000 | none |
| `e70dde21` | 1,200 from 7930000, 500 from 1000007930000, 2,000 from 2000000930000 | none |
| `22146832` | 10,000 from 8100000, 6,000 from 1000008100000, 4,000 from 2000001100000 | 8102195: [a rebuild from a whole log was refused](bugs/rebuild-from-a-whole-log-is-refused.md). 8102622 and 8103719: [a reader was told that a restored store did not exist](bugs/reader-is-told-of-no-store-after-a-restore.md). None lost a row |

No seed puts back the file of a manifest that is set aside, so only directed tests have `verify` restore one.

All nine mutants of a rule were caught, and 38 of the 39 that revert a fix. Two of those had named their tests without the module, so that none ran.
The test of `planner-chases-swings` gave no pass without its patch in an unoptimized build on a busy machine, where it seems to have met the script's limit of ten minutes.
On a quieter machine, at `5cb87430`, the script took two minutes and caught that one too.

### A second reading of the changed checks

Someone who wrote none of them read every line that left the simulation, chaos, the checker and the tests of a node's memory since `9981787`.

| change | as strict? |
| --- | --- |
| `a526a4d2`: a late claim that names copies counts as a late write | It excuses a missing copy, as it does a late flush's file. The durable offset still may not rise on it, and no row may be lost. It hides no bug. |
| `ea67a836`, `f8f1484d`: a late claim's epoch is no open's | Only with the second. A segment below the restored epoch, or below one that an open was answered with, is a violation as before. |
| `8ce7c964`: owners get time to make a dropped store again | **No.** It did so for every drop in every seed. Now only for a tombstone that was restored. |
| `8ce7c964`: errors that a trimmed replay may give | **No.** A trim of one store excused an error about another of its task. Now the error must name the partition. |
| `7adb93bd`: an open, not a reader, has a job give way | **Not quite.** No reader met a job with reads that wait, and now one does. The loop of another test could end by a rise in replicas, which `54897502` mended. |
| `fca50a61`: the Java test of a trim between a drop and its replay | Yes. It was expected to fail, and now requires a stop, and then every row. |
| `028f9aa9`, `0f888bd6`, `6ab927a0`, `1f9189fb`, and the mutants' context lines | Yes. The first is stricter, two only move code, and one has larger values. |

Someone else then read the mends of those three. `1a8ec831` only narrows two excuses, and no seed has ten tasks, so no partition's name is part of another's. In `0ab7bbd4`,
`a_job_cannot_keep_its_room_by_reads_that_wait` makes the same two assertions for an open, as before, and for a reader too. Both are at least as strict as what they replaced.

No line left the checker or `memory_bound`. The seeds that trim never corrupt a manifest of a store whose log is trimmed, so they could not find [that loss](bugs/rebuild-on-a-running-node-loses-rows-to-a-trim.md).

Later changes, again read by someone who wrote none of them:

| change | as strict? |
| --- | --- |
| `a_drop_is_undone_if_the_changelog_is_trimmed_before_the_replay` ages its checkpoint | Yes. It required a stop of any store that was put back, which was [a bug](bugs/recent-backup-is-taken-for-stale.md). It keeps every assertion, for a stale store, and another test has both cases. |
| `an_import_goes_by_no_other_stores_checkpoint` ages the store's own | Yes. That one is now kept, and would rightly let it go on. The other store's is fresh, so an import that went by it would still fail the test. |
| `a_zombie_that_finds_the_new_owners_checkpoint_drops_nothing` keeps only the last checkpoint | Yes. Without that line the zombie would find an earlier one, and never come to the drop that the test is about. |
| a checkpoint covers no other incarnation | Yes, for the rule as it now is. The assertion used the same store id, which only a store that is put back has, with the same rows. Its replacement refuses another id, and 0 and 1, at two offsets. |
| the durable offset may rise while only the predecessor lacks a file | Yes. A file that the replay shares still counts. Once the predecessor is put back its files are the store's own, and count again. Seeds that do not trim replays are checked as before. |

The tests of a store that is put back and goes by its own checkpoint (in Rust and in Java), of a flush after a restore, and of a keyring's owner were each seen to fail with the fix taken out. The last can fail only when root runs it.

## What it does not cover

- Two threads inside the same stretch of code. Tasks interleave only where they wait.
- gRPC, the S3 client, the disk cache's own code and the log stand-in, which it replaces.
- Large sizes, and how fast anything is.
- Damage to leases or to the placement, and a log that is made anew.
- A log that forgets records above the durable offset. The client checks for that before a replay and
  after each read of it, which a test of the client's own covers.
- Compaction of a store with retention. It would change stream time, and so the age of rows.

A replay from empty that stops half way through a compacted log cannot be taken up again. The client
says so, and the simulated operator drops the store once more.
