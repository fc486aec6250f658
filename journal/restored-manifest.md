# What if an operator puts an older manifest back?

**The decision.** Each manifest carries its *lineage*: the last eight claims that led to it. A node that meets one that does not
descend from its own drops its cached rows. Each partition has a second object, its *fence*, with its highest generation and epoch.
And a file is deleted only after a fresh read of the manifest has shown that it is not named.

**The problem.** Everything assumed that a manifest only moves forward, and our own page on repair suggested a backup. A test from
outside did that with the nodes running, and the owner and an external reader both got an old value, while `verify` said ok. We
reproduced it, and found three more failures with the same cause:

| what went back | what followed |
| --- | --- |
| editions | The cache of rows took the new history's edition 3 for its own, and skipped the flushes. That is the wrong answer. |
| the epoch | A segment of an owner that had been superseded twice was accepted. |
| the durable offset | An owner that only read got `Retry` for ever. One that wrote got `Corrupt`. |
| the set of live files | Files that a compaction had dropped were still queued for deletion, and the restored manifest named them. |

## How does a cache know?

| option | why not |
| --- | --- |
| Drop it if the generation or the version is lower. | A standby that sleeps until the new history has passed its version sees nothing wrong. The test misses from 0 to 7 versions for that reason. |
| Drop it at each claim. | Every failover would be cold without a disk. |
| Use the log's offset as the edition, so that any history is right. | The neatest. But stored hot sets and runs have the old editions, and a cache that is ahead of its tree needs rules of its own. |
| **A lineage**, as in PostgreSQL's timeline history. | About 100 bytes a manifest. A copy that has missed eight claims starts cold. |

One claim's versions form a line, so a claim's random id and a version name one manifest for ever. Each history gets a new cache object,
and is not given the old one emptied: a pinned view of the old history, or a load that is under way, would fill that again.

## How do earlier owners stay fenced?

A node's memory is not enough, since the usual repair stops the nodes. Nothing in a restored manifest says that it is old.

| option | why not |
| --- | --- |
| Leap far ahead when a node notices. | Nobody notices if all have restarted. |
| Epochs from the placement's version. | The cluster can be made anew, and then that starts over too. |
| The highest generation among the files' names. | An open writes no file. |
| Write a second object after the manifest. | Each open, and so each move, waits for one more PUT. |
| **Write it beside the manifest.** | One more GET for a claim, and one more PUT for a claim and for an open, all side by side with the manifest's. |

Side by side, the fence can land without its manifest. That looks like a restore, and must be harmless. It is: an open that has begun
fences the old owner anyway (rule 3), and the new one may send its open again. Two things that we first planned were not harmless.
To raise the incarnation would have told a drop that is sent again that it was done. So incarnations now follow from the epoch, and a
restore leaves them alone. And a tombstone refuses its own log epoch, which would have locked out an owner whose first open was cut short.

A claim does not wait for the fence. Its generation is written with its first swap or orphan scan, so a takeover makes no burst of PUTs.
If that swap publishes a file, the fence goes first. Side by side, a crash could leave the manifest written and the fence not, and after a
restore the generation came again. 12,000 seeds never met that; a directed test does.

## What a second check found

| found | cause | now |
| --- | --- | --- |
| `drop` reported success and dropped nothing. | A primary learned of a restore at its next write, and one with a tombstone never writes. | An operator's `Describe` has it read the manifest first. To poll would have cost every idle partition. |
| A manifest named missing files, which `verify` counted as sound. | They were a hot set's, which it did not read. | It reads them. The primary drops a hot set that it, or an orphan scan, finds lost. |
| `status` asked for a rebuild after the repair. | A node remembered a corrupt object for 15 minutes. | `verify` clears that. Only a partition's replicas report it, since only they hear of the repair. |

The simulation's oracle had excused too much for the rest of a run. Now it excuses only what a node had decided before the restore: a delete whose
task read the manifest earlier, and the offsets and epochs of a primary that claimed earlier.

## Which offset may a log be trimmed to?

The eleventh check copied a manifest back behind an idle primary. That went on saying 202 while the bucket had 101, and a trim up to 202 lost 100 rows. At first only the manual forbade it.

| option | why not |
| --- | --- |
| Each primary polls its manifest. | Every idle partition pays, and a trim can still fall between two polls. |
| Each flush raises an offset in the fence too. | One more PUT for every flush. It would show the loss, and not prevent it. |
| The claim that meets the copy keeps the replaced rows, as `restore` does. | Only a node that still runs knows them, and the usual repair restarts the nodes. Not built. |
| `status` confirms each offset that it shows. | The page asks every second, so 1,800 partitions would cost 1,800 GETs a second. And `status` is needed most while storage is down. |
| **Whatever gives a durable offset reads the manifest during that call. What answers from memory gives none.** | Chosen. |

| way | before | now |
| --- | --- | --- |
| `describe`, in Rust and Java | from memory | The node reads the manifest unless the request says `from_memory`. So a trimmer that was built on 0.1.0 is safe too. A corrupt manifest confirms nothing. |
| `Task::flush` of an idle owner | returned at once | It describes each store, and fails as `Fenced` if one has gone back. |
| `status` and the page | from memory | They show `unflushed`. The old field is 0 for an old command. |
| Streams' gauge `durable-offset` | as last heard | `unflushed-offsets` |
| `stores` | from the bucket, but only sums | `stores JOB` lists each partition. |
| `inspect` | the manifest's own offset | It holds back [a late write](bugs/late-write-is-reported-durable.md), as `stores` does. |

Opens, snapshots, imports and the lab's observers say `from_memory`, so they make the same requests as before. Reads, segments and commits are untouched. The four tests in `trimming.rs` all failed before, two by losing the row.

The flush's new message shifted every history of the simulation. All seeds held, but the 80 with half-working nodes no longer had a node whose storage was found slow: 240 others had 7.
That situation now has 20 seeds of its own. An outside check then held in 30 of 30 cases on real processes. A job on an earlier client that trims after its own `flush` still lost rows, in 5 of 7.

An offset that was read *before* the copy is beyond any of these options but the third. To the store that is a backup which the log no longer reaches, and the open stops. **Later** [the spare](spare-manifest.md) has closed that.

## What is left

The simulation restores manifests under all its other faults. In its first 400 seeds it found what no design of ours can prevent: a restored
manifest has its old ETag again, so a paused primary's swap from that time can land on it, and name a file that has been deleted since. A delete that
is on its way is as blind. Both end in a missing file, which `verify` names, and never in a wrong answer. The first could lose rows all the same,
and [a claim now undoes it](bugs/late-write-on-a-restored-manifest.md), or [copies its files](bugs/late-write-and-late-delete.md).

The read before a delete costs one GET for each partition in a batch of deletes, so about one for each compaction.

`verify` used to pass the cache of rows by. To get each row as well would miss a deleted row that is still cached, and would push out the working
set. So the primary and the standby each compare all that they have cached with one scan of their files.

## `status` named a repaired manifest

`status_stops_naming_an_object_once_it_is_put_back_and_verified` failed on a busy machine, and then in 2 of 16 runs at once. Slots still move in its new cluster.

- `verify` tells a task's primary and standby of a repair, but a move target reported what it had met too, for 15 minutes. Now only the nodes of the route remember corruption. That alone left 3 failures in 96.
- A node that has not yet seen the placement which takes the slot from it still reports. That ends by itself, so the test now waits until each node has that placement, and asserts the same. With both, 160 of 160 passed.

Both causes come from reading the code: we did not trace a failing run. The wait alone was not tried.
