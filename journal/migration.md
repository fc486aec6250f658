# The migration to bundles

**Decision.** The upgrade to format 4 is one restart of all nodes, with `--upgrade-to-format 4`. A node ends the old cluster before it takes a lease.
Each slot's first primary then freezes its old manifests and commits them in a bundle. Nodes write no other format, and the code that did is deleted.
[The manual](../docs/internals/migration.md) has the steps and the rules. [bundles.md](bundles.md) has the model, from which three of those come.

## The problem

Bundles ran only on new buckets, so two ways to commit had to be kept, behind a trait. The old one was 1,460 lines, and brought `Undo`, `SetAside`, `raise-format` and 30 checks of the format with it.
Stored data must open whole in every later release, clients give a read up after 30 s, and an old node may wake at any time.

## The options

| who migrates | for it | against it |
| --- | --- | --- |
| Nodes of both releases side by side, and then `raise-format` | It is rolling. | Every writer of the old formats stays for a release, and slots must migrate under load. |
| A command, or the founder, for the whole bucket | No reader ever meets a slot that is half way. | One process makes six requests for every partition, and holds all manifests. Nodes that start together would need an election. |
| **Each slot's first primary** | It is spread over the nodes, and is only another way to load a slot. | A slot that no bundle has is no longer known to be empty, so its readers must wait. |

| how the old cluster ends | against it |
| --- | --- |
| The new node joins, and the planner founds a cluster once all old members are revoked. | A live old planner admits any lease that repeats its cluster's id, and would give the new node slots. |
| The new node revokes all leases at once, as `reset-placement` does. | In a rolling update the first new pod would take the whole cluster's load. |
| **It waits until no lease is renewed, revokes those, and swaps the placement, all before it has a lease.** | A rollout stands still until the operator replaces the other pods. That does no harm. |

Only the last of each table was built. The others were given up on paper.

**What a migration does with a repair that was under way.** The old claim merged a manifest that was copied back with its later spare, undid late writes, and copied their files: about 600 lines.
The migration takes the later of manifest and spare, whose files are all there, and turns a set-aside manifest into a predecessor. That is 60 lines.
It gives up one thing. Below format 3, a late write that has landed on a copied manifest is not undone. If its files are gone, the partition is then an error that names them.

**The spare is raised in format 3.** Our first plan froze it too. But an old node takes a spare that it cannot read for a corrupt one, replaces it, and goes on to delete files.

**A partition without manifest, spare and fence** is in no listing, and so looks dropped, where it was an error while it had files. To find it, each node would have to list `files/`: 1,600 pages for 100 nodes of 1 TB.

## What went wrong

| what | cause | cure |
| --- | --- | --- |
| **The first run of `scripts/upgrade` lost everything since the upgrade,** once the placement was deleted. | The switch between the two ways was still there, and took a bucket with manifests for one without bundles. Nodes then served the frozen manifests. The directed tests lost no placement after a migration. | The switch is deleted. That build was never on main. |
| Counters would have overflowed after 32 restarts of all nodes. | After a lost manifest they restarted at the placement's version times 2³⁸, and each founding adds 2²⁰ to that. This was found by reading. | They restart at 2⁶² plus the version times 2²⁴. |
| An old node on a lost placement could keep new ones from founding a cluster. | It takes a lease, may rank first, and never founds one. This was found by reading. | It does not count in the election. That is only half a cure: see [the open bug](#open-an-old-node-on-a-lost-placement). |
| New partitions first counted epochs from 1,000,000. | The Streams client makes producers' epochs of the low 16 bits. | 2²⁰. |

## The old code that stays elsewhere

Only `tree/migration`, `bundle/migration` and `cluster/upgrade` read the old objects. We looked for more to move there, or to delete.

| what | why it stays |
| --- | --- |
| Doubts about old data: `client/log_checks/{doubt,stream_times}`, `tidemark upgrade` and its two modules | Each needs the job's log, which no node can reach. |
| `copied_back_at`, in a manifest | A migrated partition keeps it until its replay has ended. |
| A manifest's nonce | The migration's swaps use it. To drop it from other commits would save nine bytes each, and redraw every seed of the simulation. |
| A manifest's lineage, and the path `manifests/…` in errors | A bundle that is given up still breaks a history, and `inspect` takes that name. |
| `node/read/dead_row_progress`, and Flink's `CheckpointRecovery` | They serve old clients and old checkpoints, and not old buckets. They were not examined. |

## Floors at a founding

If both copies of a member's last bundle were missing when all nodes were replaced, the bundle before passed for its head. A founder dropped all floors, since the placement may be an old copy that names bundles which were deleted by right.
It now keeps the floor of each member that a slot still needs: one whose head has that slot's highest term, or that the placement names for a slot whose term no head has reached. No planner can have deleted such a member's bundles.
A reset of the placement carries the leases' floors along. Only the slots that need the member are refused.

A floor is what the member's lease last said, so it is up to a quarter of a lease old. If both copies of a bundle from that last second are lost, the one before still passes for the head. So it does if the placement and the leases are lost too.
To close that, each commit would have to wait for a third object.

**A node that cannot read the placement answers no read from another member's bundles.** That breaks no promise. In an outage of storage it could not have read a manifest either, and owners read on from memory and disk.
While only the placement is lost, a primary reads its own slots without it, and a standby follows its primary's updates. A node that starts meanwhile is no member, and is in no route.

## What was measured

All on one machine, on four cores, while others kept its load at 100 to 200. The old nodes and clients were 30b3ca48's release build, the new nodes a debug build.

| what | result | runs |
| --- | --- | --- |
| 1,800 partitions on 3 nodes, storage at 20 to 200 ms: from the old nodes' stop until each partition has a primary that has claimed it (target: reads within 20 s) | 16, 14, 16, 15 and 14 s | 5 |
| The same, until `tidemark stores` lists them all | 20 to 22 s | 5 |
| `scripts/upgrade`: the Rust client, kills in the migration, an old node that wakes, then a lost placement | 918,743 and 422,461 operations, no violation | 1, after the run that found the loss above |
| `scripts/upgrade-jobs`, Flink | 36 partitions, 43,104 cards exact | 1 |
| `scripts/upgrade-jobs`, Streams | 24 partitions, no violation | 1 |
| The simulation, seeds from 8,000,000,000,000 | 40 seeds pass; each of the three mutants fails within 8 | 2 of the seeds, 1 of the mutants |

The first row is `CALM=1 TASKS=300 LATENCY=20ms..200ms scripts/upgrade OLD_BINARY`. It polls `status` once a second, and times no single read.
About 7 s go to probes and to waiting out the old leases, 2.5 s to the founding, and 5 s to the migration and the claims.
Three of its runs were ended after the timing. In the fourth, one job passed, and the other reported `NeverDropped`: a partition was durable to 432 of 439 after 120 s.
The script had not waited for that job, and had killed and wiped all nodes within those 120 s. Now it waits. In the fifth run, on the same seed, both jobs passed (4,836,221 and 4,915,476 operations).
No run of this size has passed the script's last stage: the fourth reached my time limit there, and the fifth met the bug below.

The Helm chart's two commands ran once against a real control plane of Kubernetes 1.34, with `zones=1`. Six nodes of 30b3ca48 ran as processes on MinIO, with their pods' settings, and **had no partitions.**
After `helm upgrade` the first new node was live and not ready, named the five that it waited for, and held the rollout. The old cluster stayed sound. After `kubectl delete pods --now` all six were ready at format 4 in 13 s.

Not run: the chart with containers or data, an old node that wakes under the Flink or Streams job, and real nodes that write format 1 or 2 (fixtures and the simulation stand in for them).

## Open: an old node on a lost placement

In that fifth run, all nodes were killed, the placement was deleted, and an old node started with three new ones. The first new node was not ready after 120 s, and none logged why.
On the same bucket without the old node, one was ready after 18 s, and `stores` listed all 1,800 partitions. Their rows were not verified. Two other runs got past this point.

The cause, by reading: `Planner::recover` resets the placement only once every live lease names the planner as its founder. An old node whose random id ranks first names itself, and never founds.
`recover` now passes over such a lease. A test with a simulated old node had no primary after 60 s without that, and has all with it. The run on real processes was not repeated.
