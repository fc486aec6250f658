# Restarts and drains at real sizes

**Decision.** The planner gives a node that restarts the slots that are on its disk. A move for balance waits longer for a larger slot.

**The problem.** A node at Tallyfold has 2.6 TB of files and 44 GB of filters, and every restart that we had timed was of a gigabyte or two. So
[an example](../crates/cli/examples/large_node.rs) loads very many rows of 5 bytes, and then kills, drains and restarts nodes while 128 tasks read 2,500 rows a second.
Storage takes 20 to 200 ms, and every answer is checked.

## A billion rows on each node

Two nodes on one virtual machine of 8 cores and one disk, each with 8.9 GiB of files and 2.1 GiB of filters and indexes:

```
cargo run --release --example large_node target/release/tidemark 2 1000 /dev/shm /tmp
```

| what happens | joined after | `/ready`, with its filters loaded | reads: p99, and the slowest |
| --- | --- | --- | --- |
| nothing | | | 1.4 ms, 5.7 ms |
| one is killed, and restarted with its disk | 5.0 s | 7.7 s | 3.4 ms, 48 ms |
| both are | 6.6 s | 8.6 s | 21 ms, 7.1 s |
| one drains, in 7.3 s, and is restarted with its disk | 1.8 s | 4.3 s | 2.4 ms, 13 ms |
| one comes back empty, and the other drains to it, in 14.4 s | 1.8 s | 16.0 s | 2.2 ms, 902 ms: see the end |

When both restart, the last read that waited is answered 1.5 s before the filters are loaded. Listing a cache of 81,000 sparse files took 0.34 s, with their names in the kernel's cache.

No read on the restarted nodes needed a GET. The rows never change, so nothing here waits for flushes. [Sizing](../docs/sizing.md#recoveries) extrapolates.

## What it found

**A standby that restarted within its lease stayed cold.** Its primaries knew it by its address, which had not changed, and sent it nothing until their next flush.
`/ready` and `status` said that all was well while it lacked 44% of its replicas. They now know it by its member's id too.

**A node's disk was of little use after a restart.** It got whichever slots evened out the load. With two nodes those are the ones that it had. With 14 they are
not, and a rolling restart would have downloaded nearly all of each node twice: once as it drains, and once as it comes back.

| the share of a node's replicas that it had before, in the planner's tests with 14 nodes | before | now |
| --- | --- | --- |
| each in turn is drained or killed, and comes back later | 7 to 11% | 93 to 95% |
| all restart at once | 16% | 97 to 100% |

In the example on six nodes, one run each, a drained node downloaded 52 MiB of its 147 before, and none of its 152 now.

| how the planner could know | against it |
| --- | --- |
| The node lists its slots in its lease | It does not know them: a cached file's name is a hash. It would need a file of its own that says so. |
| The planner remembers | A rolling restart restarts the planner. |
| Slots are hashed to addresses | Load and size decide where a slot goes, and they would undo that. |
| A drain for a restart leaves its standbys where they are | It would save the first download too, but those slots have one warm replica meanwhile, and the operator must say which kind of drain it is. Not built. |
| **Each slot names the node that last lost it** | Chosen. Five bytes for each slot in use, and it only orders moves that are worth making anyway. |

A node is known by its address. If it comes back without its disk, nothing is lost: any slot is as cold as another.

**A move for balance went ahead cold after 300 s.** We found that by arithmetic, and not in a run. A new node takes 16 slots at a time. At 30 GB each that is 12 minutes at the
630 MB/s of the drain above, and an hour for standbys, which are paced. The limit is now the time that the slot takes at 4 MiB/s, if that is longer.

## Left as it is

- When all nodes restart, reads wait until the old leases have run out, though the files are there.
- A task that only reads is claimed by its new primary within 10 s, and gets a warm standby only then. `/ready` does not wait for that.

**A wrong guess.** A read of 902 ms looked like a cold handover. But the example had deleted a cache of 9 GB on the thread that reads. It no longer does, and has since run only at smaller sizes.
