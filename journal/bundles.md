# Bundles: a node commits all its partitions together

**Decision.** A node writes the manifests that have changed, and its small runs, as one immutable, numbered object: a *bundle*.
Its highest bundle is its head, and a *seal* fences it. **This is designed and model-checked, and not built.** The two seams that it needs are in the code.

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

## The design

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

`lab/bundles/src/rules.rs` has all 31, each in a sentence. These are the ones that are easy to miss.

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
every confirmed commit, and all runs of the rows and of the snapshot. One test runs nine scenarios to their ends. Another drops each rule in turn, and requires a broken promise.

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
| the placement is lost | 3 | 3 | 333,348 |
| slow deletes and old copies | 3 | 2 | 2,208,316 |
| migration | 3 | 2 | 387,410 |
| all changes, two slots and a fault | 2 | 1 | 802,107 |

Both tests take 31 s together on three cores. Five scenarios were run by hand with one more commit, and broke no promise:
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

## The order of work

The seams are `tree/manifest/store.rs` and `tree/format/location.rs`. Today's objects are all in `tree/manifest/per_partition`.

| | change | where | check |
| --- | --- | --- | --- |
| 1 | A bundle's bytes, with a checksum for its index and for each slot's part. | a new crate, which knows no tree | the fuzzer |
| 2 | The writer (`member.rs` in the model) and the reader (`reader.rs`), as decisions without I/O. | that crate | a directed test for each of their rules |
| 3 | Terms, sources, seals, the empty first bundle, and the rebuild (`planner.rs`). A lease tells of releases and of copied slots. | `cluster`: `placement`, `planner`, `lease`, `placement_reset` | its tests of faults |
| 4 | A second `ManifestStore`. Its `claim` and `load` go by the slot's manifests in memory, `commit` waits for the next bundle, and stored and confirmed become one moment. | `tree/manifest`; `node/primary/{term,handover}` | the simulation, whose oracle must read bundles, with a mutant for each rule |
| 5 | What still goes round the store: `inspect::list_partitions` and `describe`, `Tree::has_sound_spare`, the fence's changelog and generation, and `COMMIT_FOLDERS` in the storage's meter. | `tree/inspect`; `node/report/list_stores` | the operator's sequences |
| 6 | Migration (`migration.rs`), behind the operator's word. | `tree/manifest/per_partition`, cut down to its claim | fixtures of formats 1 to 3; released clients under load, with kills |
| 7 | Pieces. `SstMeta` gains a bundle and an offset, which `Location::of` reads. `range_to_verify` must then not read past a piece, errors must name the file and not its object, and a failed read tries the twin. | `tree`: `format`, `flush`, `sst` | a corrupt piece in either copy |
| 8 | Deletion (`deletion.rs`), copying, and each job's share of a bundle. A standby gets its part of a bundle in one message. | `tree/gc`; `node/primary/followers`, `node/orphan_scan` | the oracle's orphans; a flooding job |
| 9 | Delete the committer of `per_partition`, fences, `Undo` and `SetAside`. Rewrite the repair pages. | | |

Step 6 can ship without 7 and 8. A checkpoint's six PUTs for each partition are then one, and there are no claims. Pieces give the rest.
