# Bundles: a node commits all its partitions together

**Decision.** A node writes the manifests that have changed, and its small runs, as one immutable, numbered object: a *bundle*.
Its highest bundle is its head, and a *seal* fences it. **It is the only way to commit.** [Older buckets are migrated](migration.md), and [damaged bundles are replaced](damaged-bundles.md). [The manual](../docs/internals/bundles.md) describes it as it is. This entry has the design as it was modelled, then [what was built](#what-was-built), and what is left. **[The targets' present figures](a-fleet.md) have their own entry.**

## The problem

Each partition has its own manifest, spare and fence, and is claimed by itself. So cost and recovery follow partitions, and not bytes.
These were measured at `30b3ca48` on four nodes, with jobs of 128 shards and 7 kB in each partition.

| | today | target |
| --- | --- | --- |
| one job of 1,280 partitions, with a checkpoint every 10 s: requests a month | $11,000 | $400 |
| 40,960 partitions, slowly written: requests a month | $37,000 | $1,000 |
| opening them all | 76 s | 5 s |
| one node is killed, until the last partition is durable again | 19 s | 8 s |
| all nodes are killed | 157 s | 16 s |

Half of those nodes' CPU goes to watches and to scans of all replicas, which no format cures.

## The options

| the unit of a commit | 250,000 partitions with a checkpoint a minute, calculated | against it |
| --- | --- | --- |
| a partition | $350,000 a month | |
| a slot | $239,000 | A job's 128 shards lie in 128 slots. |
| **a node, with a tree for each partition** | **under $5,000** | Jobs share objects. |
| a node, with one tree | the same | It rewrites the engine, and every row. |

| the head | requests for a commit | against it |
| --- | --- | --- |
| One object, changed by compare-and-swap, which also holds the seal. This was the first design. | 3 PUTs, in two steps | An old copy of it rolls back thousands of partitions. One that is rebuilt from a listing has forgotten its seal. GCS takes one swap a second. |
| Bundles that are created if absent, with the seal as the next number | 2 PUTs, in one step | A seal can land on a number that has been deleted, so the planner needs a listing that is atomic, and stripes give none. One twin can be a bundle and the other a seal. |
| The lease as the seal, read after each upload | 2 PUTs, then 1 GET | An old copy of the lease unseals the node. |
| **Plain PUTs of numbered bundles, and then a look for a seal** | **2 PUTs, then 2 GETs** | It takes two steps. |

Only the last was modelled in full. The model shows the first one's rollback, as the rule `NoPointer`. The other two were given up on paper.

The choice has no object that changes. So an old copy of anything is the same bytes, or simply not the newest, and a late PUT is harmless.
The node writes and then reads the seal, while its successor's planner writes the seal and the successor then lists. One of the two must see the other's write.
At two commits a second, a node's requests cost $57 a month at S3's prices.

## The design, as it was modelled

| path | what | is deleted |
| --- | --- | --- |
| `bundles/HASH/MEMBER/N`, and the same under `twins/` | The term of each slot that the member holds, and the number of its *base*. The manifests that have changed, or all of them if it is a base. Runs under 1 MiB, as *pieces*. An index by slot. | by its member, or with its folder by the planner |
| `seals/HASH/MEMBER/0` and `/1` | nothing | never: two empty objects for each process that has been a member |
| `files/…` | runs of 1 MiB and more, as today | as today |
| `cluster/placement` | For each slot also its *term*, which is the placement's version at its assignment, and its *sources*: the earlier primaries whose bundles it may need. | |

With several buckets, a bundle and its twin go to different ones, and so do the two seals.

**A commit.** The node sends both PUTs. When both are answered it reads both seals, and if neither exists the commit is *confirmed*. Only then is any owner told.
One commit is under way at a time. It starts at most every 0.5 s, and after 5 s if nobody waits. Each minute's first is a base.
A PUT that hangs is hedged with the same bytes. Snapshots, their marks and their releases are changes of a manifest like any other.

**A takeover.** The planner revokes the lease, writes both seals, and then writes the placement. Each survivor lists the two folders of each source, and reads the highest bundle.
Of those heads, the one with the highest term has the slot. The survivor reads back from there to the base, unless it has those manifests as a standby. Its next bundle has them under its own term, and that is its claim of all of them.
Survivors need not agree with each other. A head may be one that was never confirmed, which is as if it had been, with the answer lost.

**A move.** The source commits the slot as released, and says so in its lease, with the bundle's number. The placement then names the target, which goes on as after a death.

**Deletion.** No references are counted across nodes.

1. A member deletes its bundles below its confirmed base that have no live piece. It first copies the pieces of any that is under half full, or that has pieces of a dropped job.
2. A new primary copies its slots' pieces into its own bundles, and says so in its lease. The planner then forgets those slots' sources.
3. The planner deletes a sealed member's folders once no slot names it. It lists them again later, for late PUTs.

**A lost placement, or an old copy of it,** is noticed as today, and is also assumed whenever a cluster is founded. The planner seals every member that has a folder, and makes all of them sources of every slot.

**Migration.** A slot that no source's head has may have old manifests. Its primary claims each as today, which raises its spare and fence, but writes the manifest *frozen*: in a format that older nodes refuse.
Then it commits them in a bundle. A kill at any point leaves either a frozen manifest, which the next primary takes as it is, or a bundle, which wins. No rows are copied, and the frozen manifests stay.

## The rules

`lab/bundles/src/rules.rs` has all 33, each in a sentence. These are the ones that are easy to miss.

| rule | without it |
| --- | --- |
| `LookLast` | A node that reads the seal beside its PUTs confirms rows that its successor has not listed. |
| `ClaimFirst` | A successor reports an offset from a bundle that was never confirmed. A dead predecessor's bundle then lands with a higher term, and without those rows. |
| `Mend` | A successor builds on a head that has only one copy, so one fault loses its pieces. |
| `Floor` | A listing of a live source misses its newest bundles, and the target starts from before the release. |
| `KeepInDoubt` | A zombie tidies up the commit that it could not confirm, and which its successor has taken over. |
| `OrphansAfterClaim` | A successor deletes a file that no bundle names yet. That bundle lands, and the successor dies. |
| `SealsStay` | A zombie wakes after its folder is gone, and finds no seal. |
| `Register` | A rebuilt placement does not seal a member whose first bundle has yet to land. |
| `TermAboveBirths` | Two rebuilds in a row give out the same term. |
| `Freeze` | An old node claims a manifest back, confirms rows there, and deletes files that a bundle names. |

## The model

`lab/bundles` is a model for [Stateright](https://www.stateright.rs), with three members and no clocks. In every state it asks what a successor would find:
every confirmed commit, and all runs of the rows and of the snapshot. One test runs eleven scenarios to their ends. Another drops each rule in turn, and requires a broken promise.

```
cd lab/bundles
cargo test --release
cargo run --release --example explore -- rules      # how each rule is missed
cargo run --release --example explore -- 1 0 lost   # one more commit, in the scenarios with that word
```

| scenario | commits | moves | states |
| --- | --- | --- | --- |
| takeovers and moves | 4 | 3 | 983,649 |
| shared bundles and bases | 3 | 2 | 3,126,844 |
| snapshots and files | 4 | 2 | 875,100 |
| one object is lost or corrupt | 3 | 2 | 544,275 |
| two objects are corrupt | 3 | 1 | 474,913 |
| a founder meets two corrupt objects | 3 | 2 | 3,500,626 |
| the placement is lost | 3 | 3 | 333,348 |
| an old placement is put back | 2 | 3 | 583,319 |
| slow deletes and old copies | 3 | 2 | 2,208,316 |
| migration | 3 | 2 | 387,410 |
| all changes, two slots and a fault | 2 | 1 | 802,107 |

Both tests took 31 s together on three cores before the founder's scenario, and 74 s with it on a busy machine. Five scenarios were run by hand with one more commit, and broke no promise:
takeovers (6.7 million states), snapshots (6.3), one lost object (3.9), migration (2.8) and the lost placement (2.7).

**What it found.** We had thought that a rebuilt placement's term need only be well above every head's. But if the first rebuild's primary has no bundle in the bucket yet, a second rebuild sees
the same heads, and takes the same term. That is `TermAboveBirths`. Today's `reset_placement` does it already, by each member's `born`.

**What we found while writing it.** The first design swapped an old manifest for a marker only after the bundle. An old node could claim it back in between, so the manifest is frozen first, which also saves a PUT.

**What it assumes or leaves out.** The simulation must cover these.

- GETs and listings see every PUT that has been answered. A proxy that caches a 404 would hide a seal. So the check at a node's start must try that, and rule 5's lease stays as a second guard.
- A slot has one partition, and a primary reads all its sources in one step. A rebuild is one step too, and the model does not say how a lost placement is noticed.
- At most one object is lost. If both copies of a head are corrupt the slot is refused, but if both are gone, the bundle before it passes for the head. A revoked lease should keep its last confirmed number, as a floor.
- A migrating partition has one old object. An old node that finds its frozen manifest gone could claim the spare, and only its lease stops it.
- An old node may still create the first manifest of a partition that the migration has not listed, and issue epoch 1. So new partitions of a migrated bucket must begin at a higher epoch.
- Old generations may be as high as a placement's version times 2³⁸ (`restart_counters_at`). A file's generation must therefore be its term times 2³⁸, and no longer its manifest's plus one.
- It shows that garbage can go, and not that it does. It has no standbys, and no drops.

## What was built

`crates/bundle` has the bytes, the writer and the reader. `cluster/{sources,succession,bundle_switch}` have the planner's part, and `tree/manifest/bundled` and `tree/sst/piece` the tree's.
It differs from the design above in these points.

| the design | the code | why |
| --- | --- | --- |
| `SstMeta` names a piece's bundle. | A bundle has a table of pieces beside each manifest. A standby gets it with each update, and asks the bucket if that is stale. | Pieces must be copied for partitions that no tree has open, and without rewriting snapshots. Manifests and backups do not change at all. `Location`, one of the two seams, was of no use and is gone. |
| Every run under 1 MiB is a piece. | Files of up to 256 KiB are, unless the next bundle has 8 MiB of them, or 4 MiB of that job's. | A read takes a whole piece, to check it and to try the twin. A flood gets objects of its own, so it waits for nobody and delays nobody. 256 KiB is a guess. |
| A release is a bundle. | The lease reports it once the slot's last commit is confirmed. A member that waits two leases for that gives its lease up. | It saves a commit, and a slot that was never loaded can still leave. |
| No partition is claimed, and a generation is its term times 2³⁸. | A claim is a commit with the next generation. All claims share a bundle. | The rules for orphans and lineages stay as they were. It costs one more bundle in a takeover. |
| Each slot lists its sources. | Each source has a bit for each slot, and one floor. | A rebuild makes every member a source of 5,040 slots. |
| A checksum for each slot's part. | One for the index, and one for each piece. | A reader takes the twin anyway. |
| One commit in 0.5 s. | Four may come at once, and ten a second while an owner waits or a slot has just come. | A replay got through only two tails a second. One seed did not converge for that. |

The model has no reader but a successor. The code has others: a standby behind its owner's floor, `stores`, and `inspect`. Such a reader lists the bundles of the primary and the sources, gives the head its second copy,
looks for the seal, and then checks that the placement is unchanged. That confirms the head just as its writer would. While a sealed member's head is in doubt, a node waits for the successor, and `inspect` gives no offset to trim to.
A listing that took over 10 s is made again, and a bundle stays 15 s after its last use, so such a reader depends on the clocks' rates. A successor does not.

## What the simulation found

Its oracle calls a bundle *decided* once both copies have landed while there was no seal, and checks its manifests as it checks any. After each delete it also asks what a successor would find.

| what | cause | cure |
| --- | --- | --- |
| **A live member's bundles were deleted.** | A planner slept before its sweep, and the placement was lost meanwhile. New nodes count versions from 0, so its old placement took them for members that had left. The model's sweep is one step. | It lists the paths first, reads the placement again, and deletes only those paths. |
| A sound piece was called missing. | A bundle is confirmed a moment before its trees hear of it. A scan in between missed a piece that had just been merged. | A piece that the primary has open is never missing. |
| A bundle was never deleted. | A former primary's idle replica kept its handles. This was reasoned, and the seeds passed afterwards. It is probably also why seed 19000000000003 failed once in CI, which could not be replayed. | A slot that leaves takes its pins along. |
| A sealed member stayed in the placement. | Nodes that start together each try to found the cluster, and the losers seal the winner's members. | An idle member looks for its seal once a minute. |
| **A cluster went on from an old copy of its placement and leases,** after a later one had been founded and had stopped. Seed 135 gave out a lower term. | One of its nodes had been frozen all the while, so nobody founded a cluster, and nobody had seen the later placement. The model assumes that an old copy is noticed. | A node whose lease has lapsed looks for its seal before it plans or takes the lease up again. One that has a new name looks for that of its last, or else of the senior member. If there is one, it founds a cluster. Our first fix looked only for the senior's, and missed a node that its own cluster had removed. **Two cases can still get past, by reading:** a planner that freezes between that look and its swap, and a node that was never removed, since all others stopped within a lease of its freeze and just after a move. The model has none of this. |
| **A node that has missed only a move goes on from such a copy. This was the known issue O12.** | Nobody has sealed it. Our first guess was to read the bundles' terms after a lapse. The test still failed: the node had been cut off for less than its lease. | [A log of placements](the-log-of-placements.md), which also replaced the planner's look for seals in the row above. Before that, [a patch](alternatives/terms-before-planning.patch) has every new planner read all heads first. It passes the test and three recorded runs, but fails four fault tests: a planner whose listings hang neither admits nor removes a node, a stuttering node keeps its tasks too long, and 1,000 nodes make too many listings. |
| Seed 6000000000018 said that a bundle stays. | The oracle's fault. A clone had stopped after one small file, and a primary keeps a stopped copy for five minutes. The oracle waited for that only if the copy had left an object. We first suspected a leaked handle. | It waits for a stopped copy's pieces too. In that seed the bundle then went at second 381. Any garbage bundle now has 330 s more in seeds with backups. |
| A seed did not repeat. | Several futures of one task waited on a `watch`. | `Notify`. |

**One bug came from writing a mutant.** `TermAboveBirths` holds in the model because a member is born at its first term. A real founder's members draw their names before the gap, so two rebuilds in a row gave out the same term.
A founder now stores an empty bundle under a name that is born at its version, and makes that a source of all slots. A founder that loses its race leaves those two small objects until the next.

After the last fix of the product, 750 seeds were run by hand. Three failed, each for the oracle: two on such an empty bundle, and one since unused slots moved minutes after the last request, so bundles now get 300 s to fall silent.
CI runs 190 seeds with bundles beside its 970 without. So the simulation's time has grown, and is not level.

**Mutants.** `lab/mutants/bundles` has one for each of the 28 rules that are built. They were tried in one binary with a switch for each. `scripts/mutants` has not been run on the patches.

| caught by | rules |
| --- | --- |
| the simulation, within 50 seeds | `Twin`, `Seal`, `LookLast`, `WholeBase`, `SealFirst`, `Release`, `AllSources`, `NoPointer`, `HighestTerm`, `Mend`, `Refuse`, `KeepFromBase`, `SnapshotsPin`, `Lend`, `KeepInDoubt`, `Sweep`, `SpareLaterFiles`, `Relist`, `Register` |
| a directed test, and the simulation by a side effect | `ClaimFirst` |
| only a directed test; 30 to 80 seeds missed them | `SealTwin`, `SealsStay`, `Rehome`, `Floor`, `DeleteAfterConfirming`, `OrphansAfterClaim`, `TermGap`, `TermAboveBirths` |

Later the oracle came to check each placement's terms and sources, and each look for a seal. New faults seal a live member, take a head away, and let nobody commit. These were then caught, again with a switch for each:

| rule | first seed | as |
| --- | --- | --- |
| `Rehome` | 3000000000000 | source forgotten |
| `SealsStay` | 3000000000003 | sealed member goes on |
| `TermGap`, `TermAboveBirths` | 3000000000007 | term used again |
| `ClaimFirst` | 3000000000013 | segment accepted at a wrong offset |
| `OrphansAfterClaim` | 3000000000020 | false alarm |
| `DeleteAfterConfirming` | 3000000000022 | successor would lose a commit |
| `Floor` | 37, once the fault gave the lease time to report the head; 150 had missed it before | manifest went back |
| `SealTwin` | 59, after 50 others had missed it | offset reported durable too early |

Thirty seeds with random faults caught only eleven, since a deposed member hears of that from its lease before it reads a seal. `bad_takeovers.rs` cuts a zombie off from its lease alone, and keeps successors from reading.

## What it gained at first

Four nodes, the load and a bucket in memory with 20 to 200 ms shared **five cores** of a busy machine. Each figure is one run of a release build without LTO. No read and no row was wrong.
The figures for `30b3ca48` are older, and other changes have come since, so times and cores are not the gain of bundles alone. Requests are.

| | `30b3ca48`, 32 cores | bundles | target |
| --- | --- | --- | --- |
| 1,280 partitions, a checkpoint every 10 s: requests a month | $11,000 | **$279** | $400 |
| 40,960 partitions, slowly written | $37,000 | **$461** | $1,000 |
| opening them all | 76 s | 7.3 s, and 11.8 s beside a build; 544 requests | 5 s |
| one node is killed, until the last is durable | 19 s; 31 s on four cores | 24 s; 16,000 requests, where there were 201,000 | 8 s |
| all nodes are killed | 157 s | 49 s; 7,000 requests | 16 s |
| the nodes' cores; memory for a partition | 2.3; 85 kB | 1.5; 39 kB | 0.6; 30 kB |
| at 10,240, on an earlier build: open; one killed; all killed | | 1.6 s; 9.7 s; 18 s | |

Leases and the placement are $220 of each bill. A checkpoint of 1,280 partitions takes 0.8 to 1.0 s. `stores` takes 3.5 s for them.
At first the scan for orphans read other members' bundles again for each partition, and the bills were $648 and $723.

During that kill the nodes used 2.5 cores, and the load one. 15,000 of the requests were GETs of bundles, so the 16 MiB in which those are shared is too small for pieces that are read in no order.
By the end of the run, after both kills and a snapshot of everything, the bucket's process held 2.1 GB, against 0.4 GB in the steady state. We did not wait to see that fall.

## The first recovery on 32 cores

Two limits were made for manifests of single partitions, and held a takeover up. Both were found by reading, and were not timed apart.

- Standbys were promoted 64 at a time, and each claim waits for a bundle. That is under 200 a second. They now all share one.
- Each piece took a turn at the limit of 1,000 GETs a second, even if it shared its GET. Now only the first does. With a limit of 10, a test's 300 pieces take under 3 s, where they need 30 s with a turn each.

This is one run at `cfb78abf`, of a release build, with one serving thread for each node. The end of a CI run and the fleet below shared the machine. All 2.6 million rows were right.

| 40,960 partitions | target | measured |
| --- | --- | --- |
| requests a month | $1,000 | $472 |
| opening them all, s | 5 | **8.4** |
| one node is killed, until half; 90%; the last are durable, s | 8 | 9.2; 10.4; **13.6** |
| all nodes are killed, likewise | 16 | 22; 25; **32** |
| the nodes' cores; memory for a partition | 0.6; 30 kB | **1.4; 39 kB** |

The figures above had five cores, so the difference is not the gain of those two changes. **The load's one process used 1.6 to 1.8 of its two threads** in all three waits, while a node used 0.4 to 1.1 cores. So it may be the limit here.
In a profile of an earlier restart, samples, load reports and eviction, which still walk all replicas, took a sixth to a quarter of a node's CPU.

**250,000 partitions did not open in time.** After 200 s, 146,000 had. The nodes used a quarter of a core each, and the load 1.4 cores and 6.4 GB, with opens that timed out or lost their connections.
The run was ended there. [The causes](a-fleet.md#what-stopped-the-opens) were traced later.

## Memory on small nodes

On 128 MiB, a node that was full of files and under floods refused 28 to 35 of an honest job's 80 segments, in three runs. It had refused 1 and 8 before bundles, and refused 7 with bundles but no pieces.
Its peak was 122 to 126 MiB, against 112 to 118. Windows kept 16 MiB, and a copy held 4 MiB three times over, whatever the node's size. Both now shrink with a budget under 512 MiB.
It then refused 0, 1 and 2, with a peak of 109 to 116 MiB. [Smaller pieces without a disk](image-turns.md) came at the same time, and we did not measure the two apart.
To charge each window instead would leave a large node, whose caches take all that is spare, with few of them just when it takes over. We did not try that.

Staged pieces are charged twice their size, and become objects if that fails. Another member's index is charged if it is over 256 KiB.

## What is left

1. **[A head that no lease has reported](damaged-bundles.md#a-head-that-no-lease-has-reported)** can lose both copies unnoticed, and the one before passes for it.
2. A head with two corrupt copies stops all its node's slots, and [with a lost placement](damaged-bundles.md#a-head-that-cannot-be-read-at-a-founding) all others too.
3. A flush waits for the bundle before its own, [which shows on very slow storage](a-fleet.md#the-time-of-a-commit).
4. The first 256 KiB of up to 128 bundles of each source are read at once, with no charge. Bundles' requests count for no job.
5. A copy of a running bucket is whole only if its last steps take under 10 s, and no slot moves meanwhile.
6. `scripts/mutants` has not been run on the patches of bundles.
