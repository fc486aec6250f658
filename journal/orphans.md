# Files that outlive their node

**The decision.** When a member leaves, each node checks the partitions of the slots that it has gained, and asks
the primary to scan those that have files which their manifest does not name. Deletes that fail are retried apart from
the queue, and reported.

## The problem

The queue of files to delete is in a node's memory. A primary scans a partition after it claims it, and we took that
to cover every restart. But a claim needs a request, and nobody asks for a store that was dropped. A test from
outside dropped one and restarted the node within `--delete-grace`: the files stayed for ever. The same held after a crash,
and for the files that a compaction had just replaced in a partition that was not used again.

Our own tests missed it because every dropped store was opened again. The simulation even waited for that.

A delete that the bucket refused was retried for ever at the head of the queue, with a line at the level `debug`. One
locked object stopped all deletion on its node.

## The options

Only the last was built.

- **A drain empties the queue before it ends.** That does nothing for a crash, and cuts the grace period short.
- **Write the queue to the bucket.** It costs a PUT for each compaction, and misses uploads that no manifest ever named.
- **One node lists the whole bucket now and then.** That is polling, and its cost grows with all state.
- **Check every slot that moves.** An [idle](idle-tasks.md) task would cost requests at each move for balance. Such a move
  loses nothing, since the old primary's queue lives on.
- **Check the slots that were gained, once a member has left (chosen).** A queue is lost only with its member, and that member's
  slots all have new primaries by then. A node's first seat counts as well, for a placement that was made anew.

The check comes 10 s after the departure, when owners have claimed what is in use, and again after 45 s, when the last
uploads have landed. Each time it lists the manifests once. A partition of those slots that the node has not claimed then costs
a listing, and a GET if it has files. A cluster that nobody leaves makes no such request.

**The check deletes nothing.** A file that no manifest names may be an upload of a primary that is only paused, and a claim is
what fences that primary. So the check has the partition claimed and scanned in the usual way. A manifest that is corrupt or missing
cannot be claimed, and all files of its partition stay. The price is that a partition with orphans is loaded, as if it had been read.

**Slots move on before they are checked.** After a restart of all nodes the first takes every slot, and gives most away as
the others join. They have seen nobody leave. So the first keeps the duty, and sends `ScanForOrphans` to whoever holds the partition by then.

## Deletes that fail

A failed batch goes to a set of its own, which is retried every 10 s at the most. S3 does not fail a whole batch for one key, but
our interface has one result for it. So each retry is split in four, and the set shrinks to the files that are really refused.
Failed deletes no longer count as failures of storage: a bucket that refuses only those stops no job.

## How we know

The simulation ends about one seed in three with a job that stops for good, drops, and up to three restarts. Chaos has
`store_drop_before_a_restart`. Without the check, 64 of the first 400 seeds fail, and so does the chaos run.

**Left over.** A primary that wakes after its takeover, uploads a file and dies before it deletes it leaves an orphan that no
departure points to. If the partition is never written again, that stays until its slot has moved and another member has left.
