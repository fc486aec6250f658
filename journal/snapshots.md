# How are snapshots kept, and what may be deleted?

**The problem.** Flink's checkpoints, backups and clones all need a partition as it was at one commit, kept for hours. Files never
change, so nothing need be copied. But every delete had its own idea of which files were needed, and one mistake there loses data.

## One rule for deletes

`live_files(manifest)` is the only answer. The commit, the deletion queue and the orphan scan all ask it. `Kept::ssts` takes its struct
apart without `..`, so a new kind of kept state does not compile until its files count. The simulation got its two checks first: no
file that a manifest names is deleted, and none stays once nothing names it.

## Where a snapshot is recorded

| option | against it |
| --- | --- |
| A copy of the manifest in an object of its own | A delete would have to list those, and a zombie could write one after the listing. Two PUTs for each. |
| A count of references for each file | More objects that must agree. |
| In the manifest, as a list of files | The manifest is written at every flush, and would grow by its whole size with each snapshot. |
| **In the manifest, as stretches of one table of files** | A corrupt manifest loses its snapshots too. |

The swap that fences a flush thus fences a snapshot, and one GET says all that is live. A snapshot of an unchanged tree of 2,000 files adds under 100 bytes.

## How one is taken

- **Its id rides on a segment,** and seals a flush there. A request of its own would have to name an offset that the primary may have
  flushed past. Later segments are applied meanwhile, so the owner does not stop.
- **An empty segment has no offset to wait for,** so it is answered only when the snapshot is durable.
- **Each names the one before it.** Otherwise a late copy of a request would take a released snapshot again, and nobody would release it. A
  list of released ids would grow for ever.
- **Releases may wait for the next flush,** which saves a PUT for each checkpoint. A change of primary forgets those, so the caller
  repeats them until they are confirmed. An unknown id is passed over, which makes that safe.

## An open at a snapshot

It is one manifest write that takes the snapshot's runs. Those keep their old flush ids, so a row cache that had seen later flushes would
take itself for up to date. So the manifest has `rewound`, and caches from before it are dropped.

Only a store without a log can be opened so, or change its retention. With a log, a replay must give the same rows as the store, and the log
would still have the later ones. A longer retention would bring back rows that compaction has not yet reached, so `expired_before` remembers how far expiry had got.

`drop` keeps snapshots unless it is told otherwise, and a `write` token releases only those of stores without a log. With a log they will be an operator's backups.

## What the simulation found

- A snapshot could be in storage, and so be listed, before its primary knew that the PUT had landed. A read of it was told that there is no such snapshot. Now it is told to try again.
- A file that only a snapshot kept lost its handle, and with it the note that a repeat of its upload might still land. It came back after its
  delete, until the next orphan scan. That showed in 3 of some 1,300 seeds.

The mutants from 10 on show that its checks can fail: each was caught within 24 seeds.

## Times

By the example `snapshot_time`: 600 tasks of one store on three nodes, with storage that takes 20 to 200 ms. Each range covers a job with a log and one
without. It is one run of each size, on a machine with four to nine times as many busy threads as cores, and with one thread for all 600 owners.

| for all 600 tasks | 1,000 rows each | 10,000 rows each |
| --- | --- | --- |
| The first snapshot, which sends and flushes every row | 1.7 to 2.4 s | 5.3 to 9.4 s |
| A snapshot after a tenth as many writes | 0.6 to 0.9 s | 1.2 to 2.3 s |
| The same, with a node killed and started again | 6.0 to 8.0 s | 6.3 to 8.7 s |
| An open at a snapshot, without a log | 1.4 to 2.0 s | 0.8 to 0.9 s |
| `snapshot list` | 3.7 to 3.8 s | 3.6 to 3.8 s |
| `snapshot delete` of six | 4.1 to 4.5 s | 4.2 s |

Every row of every snapshot was right.

[backups-and-clones.md](backups-and-clones.md) has what was built on this.
