# How do the tree's folders come to import one way?

**The decision.** `crates/tree` is the list of layers in [ARCHITECTURE.md](../ARCHITECTURE.md), and a test fails on an import that
points up it. A lower layer reports upward through a queue or a counter in `resources`. Where it must wait for a higher one, that
one passes in a function. The token bucket, the byte semaphore, the fair share and the single flight are in `crates/limits`.

**The problem.** Ten modules formed one import cycle. Every file's handle reached the whole forest through `Home`, and the
manifest's writer was one `impl` over four files, with the compaction scheduler, the orphan scan and the hot set's saver inside.

| the way back | now |
| --- | --- |
| A dropped SST called the deletion queue. | It sends its path to a channel, which `gc` reads. |
| A GET asked the row cache whether it was filling. | Both share a `WarmUp`, in the partition's statistics. |
| A version had its row cache, and a weak reference to its tree. | A `Version` has neither. It becomes a `SuperVersion`, with the cache of its history, under the lock at the switch. |
| A commit asked the scheduler which uploads to announce. | Compactions register those with the `UpdateFeed`. |
| A commit and a claim called the warmer. | Each takes a function. |
| A read that missed a file refreshed its tree. | A view has an `OutdatedCheck`, a trait of one method. |

The last two are still calls upward at run time, though not imports. Queues would have changed what happens before what: a claim
warms before its compare-and-swap, and a read must know whether its view is old before it reports corruption.

**Where the first drawing did not work.** Paths were drawn in `version`, but an SST needs them, so they are in `format`. Disk admission
visits every tree, so it is in `warm`, and only each tree's demand is in `resources`. The public `Writer` joins `manifest`, `gc`,
`compaction` and `warm`, so it is a layer of its own above them.

## Did behaviour change?

We compared the simulation's whole trace, before and after, for seeds 0 to 199. None failed. At first the counts differed, since
one background task was started earlier, and the scheduler draws from tasks in the order of their start. With that put back, 188 traces were
the same.

We guessed that the other 12 came from serial numbers in the block cache's keys. That explained one. The deletion queue and
the inspection of manifests used to build a `Home` for each manifest that they read, and so an empty row cache, whose drop could wake the eviction task.
With that imitated, 196 were the same. Of the last four, two have the same events and differ only in the hash of the schedule, and two
part just after a node is killed in a staged compaction. We take that for the order in which a dead node's parts are dropped, and did not prove it.

The refresh of a manifest and the client's search for a primary each had a single flight of their own, made of a mutex and a counter. They
moved to the shared one afterwards. It wakes all waiting callers at once and not one after another, so that too shifts the schedule.
Semaphores that count requests and not bytes are tokio's, used directly.
